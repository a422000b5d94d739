# The test of a damaged disk failed now and then

Scripts: none
State: fixed

CI found it, and refused a whole submission for it. `a_new_disk_replaces_data_that_opens_but_is_damaged_and_keeps_it_aside` failed in 11 of 120 runs, twelve at a time on two cores, and never with cores to spare.

The test was wrong. It kills a follower and damages a record. If the kill came after the record was written and before its flush was noted, the next start cut it as a torn write, as the manual says it will. `--new-disk` then rightly found no damage.
To confirm that, the old test was made to assert that the damaged bytes were still there after the start. All its 15 failures in 120 runs were then that assertion.

The test now damages only segments that a later start has ended, which cannot hold the last flush, and keeps that assertion. Its other assertions and its waits are as they were. It passed 300 of 300 runs under the same load.

A hang was the other way to lose a submission. `.ci/run` now gives each step a time limit, and restores SIGINT for it, which a shell ignores in a script that is started with `&`.
