# A restored database forgets a lot whose listing was trimmed

Scripts: `restored-table-forgets-unlisted-lot`
State: fixed

A model that tested the fixes to groups found it. After a restore from before a lot's first row, and a trim of its listing, the lot was never booked again, and the run exited 0.

The worker took from the group's log only the starts and the catalog's mark. Any other copy that the table lacks now counts as a place before entry 1, which costs nothing.

The test is `test_the_group_knows_the_lots_and_the_mark_that_a_table_lacks` in `conformance/test_starts.py`, for all three clients.
