# A guest's watch failed if its private lot was frozen at the closing time

Scripts: `frozen-lot-ends-the-watch`
State: fixed

A model that tested the close found it. The watch's question for a head was declined as frozen, and only outages were excused.

It now reports the state as unknown, and waits for the owners. The test is `test_a_frozen_lot_is_neither_open_nor_closed_and_a_watch_of_lost_entries_diverges`.
