# HTTP readers of short entries took far more than they were charged

Scripts: `short-batched-entries-pass-budget`
State: fixed

A model that tested 0.6.0 found it. 600 callers that read one-byte entries of atomic batches took a node past 1.6 GB.

The work on a page was charged at ten times its length on the wire. Such an entry is 5 bytes there, 280 once it is opened, and 170 more as JSON.

The charge now adds 1 KiB for each entry, and pages that have come early count for their opened entries. An HTTP caller's ranges are also sized as if each entry had 192 bytes, so a page has at most about 5,500.

While testing this, a crowd that caught up at times took over 100 s in place of 20. Readers kept their early pages up to a level of the budget at which they could no longer take the page before those, so none went on and none counted as stalled. Early pages are now kept only while there is room for one more page, and that test takes 8 s.

The floods `short entries` and `streams of short entries` show it, and `early_pages_never_take_the_room_of_the_pages_before_them` the second fault. While memory is short, more pages are read twice.
