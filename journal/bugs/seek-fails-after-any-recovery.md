# `--seek NAMESPACE:NUMBER` does not work in a namespace that was ever recovered

Scripts: `seek-fails-after-any-recovery`
State: fixed

A model that tested groups and their sinks found it. The seek exited 0, and the next worker told its user to undo entries that were never lost.

A bare number was stored as one of era 0. A seek now asks for the namespace's head, and stores the number in that era. A bare number in a caller's own table gets the era of the group's copy of that place. One in a cursor file stays in era 0, since it may have been saved before the recovery.

The test is `test_a_group_that_is_recovered_with_its_lot_waits_for_a_seek` in `conformance/test_starts.py`, for all three clients.
