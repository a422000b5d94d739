# A watch went on from a bare number after a recovery, and called an open lot closed

Scripts: `watch-skips-new-era`
State: fixed

A model that tested the close found it. A recovery lost five bids between a watch's first state and its second. The watch passed over the new entries under those numbers, one of which put the close off.

It now follows from its head's cursor, and so ends as `diverged`. A head or a bid of another era proves nothing to it. The test is `test_a_frozen_lot_is_neither_open_nor_closed_and_a_watch_of_lost_entries_diverges`.
