# A trim of a few entries costs a recovery all that a survivor has copied

Scripts: `one-trim-costs-survivors-copy`
State: fixed

A model that tested recovery found it. docs/guarantees.md promises that a recovery keeps what some survivor knows to be committed.

The owner trims the first 9 entries of 2,001. A member on a new disk has copied about 1,100 of the rest when the other two disks are lost. The nightly backup ends before entry 10. The survivor's backup holds those writes, but the recovery keeps none, and their numbers are given again. It showed in 2 of 2 runs. Without the trim, all remain. The plan does say that it leaves the copy out.

## Cause

This is the case that [the join](unfinished-copy-loses-its-entries.md) leaves, and that the judge of the random restores no longer demands. A catch-up passes over trimmed entries before it has stored the `Trim` that allows that, so `Shortened::claim` in crates/recover/src/backup/gaps.rs refuses the copy's floor.

A catch-up now fetches and stores the signed trim first, a seed carries it, and the judge demands those entries again. The test is `a_catch_up_that_has_passed_a_gap_gives_a_recovery_all_that_it_has_copied`.
