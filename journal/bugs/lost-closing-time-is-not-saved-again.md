# A lost later closing time cannot always be saved again

Scripts: none
State: open

A model found it while it fixed [the silent loss of such a time](resume-drops-later-closing-time.md). If the earlier time has passed, only the owners' own lost change can keep the namespace open, since every new one is refused as `closed`. Where the leader cannot save it, `resume` names it, and the owners can only close the namespace.

One case is fixed. If only lost bids had extended the lot until the change's stamp, the leader now saves it at the last moment at which the recovered log is open. The test is `test_a_lost_closing_time_stands_although_only_a_lost_bid_had_kept_the_lot_open`.

A change that expected a number, or that waited for lost data, is still refused by the accept function, which every follower and auditor repeats. Filling the numbers would take entries that nobody signed. A newly signed change under an earlier stamp would work, but it needs a frozen namespace to take a second kind of write, in each client. The test is `test_a_lost_closing_time_stands_although_it_expected_a_number`, which is expected to fail.
