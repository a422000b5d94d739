# A backup with an earlier era's lost entries is not joined, and displaces the later era

Scripts: `lost-tail-bars-join-of-copies`
State: fixed

A model that tested recovery found it. docs/recovery.md promises that a plan keeps the copy that was resumed last, with its gaps filled from other backups.

An old backup holds entries 1 to 26. A first recovery keeps 1 to 21. The owner resumes, writes, and trims below 10. A member on a new disk has copied entries 10 to about 990 when the other two disks are lost. The second plan has that copy and the old backup, which together hold every entry. It keeps only the old backup: about 970 saved writes are lost, and the entries that the first recovery had undone are back under their numbers. It showed in 2 of 2 runs. If the old backup ends at 21, all remain.

## Cause

`Backups::join` in crates/recover/src/plan/merge.rs reads its whole base, and takes the unfinished copy only from the base's end. The base's lost entries then spoil the root. It could stop reading the base where the unfinished copy's entries begin.

The script now passes, since a catch-up keeps its leave and its copy needs no join. The fault remained for a copy that has no leave, such as one that 0.5.0 made.

## Fix

[A splice](trim-behind-gap-costs-whole-copy.md) takes the unfinished copy's own entries first. The test is `an_unfinished_copy_adds_all_that_follows_another_copy_or_begins_the_log`, which had expected the loss.
