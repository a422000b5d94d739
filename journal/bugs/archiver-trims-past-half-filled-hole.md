# An archiver filled some of a hole, and said nothing of the rest

Scripts: `archiver-trims-past-half-filled-hole`
State: fixed

A model that tested 0.6.0 found it in [the fix that fills holes](lost-mount-leaves-hole-in-archive.md), before that was released. The floor had risen into a lost part. The run stored the entries from the floor on, trimmed, and exited with 0.

A run that has filled a hole now lists the row again. It fails with the missing numbers, before any trim, if some of that hole remains. This also covers a floor that rises during the fill. The next run goes on, since a hole that lies wholly below the floor may be of parts that were moved away.

The cost is one listing of the row, only after a fill. The test is `a_run_that_can_fill_only_some_of_a_hole_says_so_and_trims_nothing`.
