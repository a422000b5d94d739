# A group is not told of a lot that a recovery lost and the app made again

Scripts: `lot-made-again-rewinds-group`
State: fixed

A model that tested the fixes to consumers found it. After a recovery that may have taken a group's commits, each recovered namespace fails until a seek.

A group dealt with 10 bids of a lot that was created after the backup. The recovery lost the lot and those commits. After the resumes, the app created the lot again, which gives the same ID. The group gave other bids under 9 numbers that it had given before, and did not report that lot. It reported only an older lot, which had lost nothing. It showed in 3 of 3 runs. In the control the lot was older than the backup, and was reported. Release 0.5.0 has it too.

The check exempted every namespace that was created after the group's `Resume`. But the recovery has taken the lot, its listing and its place, so nothing on the network tells it from a new one.

The exemption now begins at the group's first seek after that `Resume`. A seek is the operator's word that the sink has been held against the logs. Until then, every namespace of the new era fails and names its place, so the group also speaks up if no older lot is left to fail.

The cost is one seek for each lot that is really new and comes before that. A lot that is made again after the first seek begins anew, so the manual says to undo the lots that are gone before it. Dropping the exemption would demand a seek for every later lot, for ever.

The test is `test_a_group_that_is_recovered_with_its_lot_waits_for_a_seek` in `conformance/test_starts.py`, for all three clients. It used to demand that a lot from before the seek pass unreported, and now demands that of one from after it.
