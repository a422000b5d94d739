# The lag is 0 for a group that a recovery has stopped

Scripts: `lag-hides-lost-place`
State: fixed

A model that tested groups and their sinks found it. A recovery left a lot shorter than the group's place. Five bids waited, and no client listed the lot.

The lag compared only numbers, and turned a negative one into 0. It now reads one entry from each place, as a worker would, and lists the namespace with the error that a worker would get. The total still counts the entries that wait there, so an alert on it does not go quiet. It costs up to one entry for each namespace in place of a head.

The tests are `test_a_group_that_is_recovered_with_its_lot_waits_for_a_seek` and `test_a_trim_past_a_first_batch_that_failed_is_reported` in `conformance/test_starts.py`, for all three clients.
