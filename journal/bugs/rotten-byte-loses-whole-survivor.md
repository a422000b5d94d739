# One bad byte cost a recovery all that the last survivor held

Scripts: `rotten-byte-loses-whole-survivor`
State: fixed

A model that tested recovery found it. The last survivor had one bad byte in an old entry. Its backup failed, the plan demanded that backup, and so it had to be named lost. An undamaged namespace kept 5 of 25 saved writes.

A backup ended at its first error.

It now writes a gap for each damaged run of entries and goes on. A damaged block of the index is passed by bisecting the IDs. The command keeps the file, keeps the last good one too, and exits 1. A plan fills each gap from another backup, checks the whole against the survivor's root, and ends the copy at a gap that nothing fills. Leaving out the whole namespace would have been simpler, but would lose its later writes for a byte that the nightly backup holds.

0.5.0 cannot read a backup that has a gap. [Some damage to the index](bad-sector-in-index-bars-backup.md) still ends the backup with an error.

The tests are `a_damaged_survivors_gaps_are_filled_from_other_backups_as_far_as_they_can_be` and the three that begin with `a_bad_byte`.
