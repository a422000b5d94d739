# A group's lag stays above 0 for a lot that aged out before the group began

Scripts: `drained-group-lags-for-ever`
State: fixed

A model that tested groups and their sinks found it. Two workers in turn exited 0, and the lag still counted all 52 entries of a finished lot.

A worker that found no entry saved no place, and the lag took a missing place for 0. A group now [stores its starts when it begins](group-skips-trimmed-new-lot.md), and the lag counts from those.

The test is `test_the_lag_counts_nothing_that_was_trimmed_before_the_start` in `conformance/test_starts.py`, for all three clients.
