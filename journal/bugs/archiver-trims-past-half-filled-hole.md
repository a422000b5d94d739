# An archiver filled some of a hole, and said nothing of the rest

Scripts: `archiver-trims-past-half-filled-hole`
State: fixed

A model that tested 0.6.0 found it in [the fix that fills holes](lost-mount-leaves-hole-in-archive.md), before that was released. The floor had risen into a lost part. The run stored the entries from the floor on, trimmed, and exited with 0.

A run that has filled a hole now lists the row again. It fails with the missing numbers, before any trim, if some of that hole remains. This also covers a floor that rises during the fill. Later runs with `--keep` fail too, while the hole ends at the floor and an older part remains. If none remains, the hole cannot be told from parts that were moved away, so only the first run fails. A hole further below the floor is not looked for, as in 0.6.0.

The cost is one listing of the row, only after a fill or if the entry below the floor is missing. The test is `a_run_that_can_fill_only_some_of_a_hole_says_so_and_trims_nothing`.
