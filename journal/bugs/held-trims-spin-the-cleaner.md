# Trims that wait for a copy keep the cleaner spinning

Scripts: none
State: fixed

The simulator found it, in storm 470000615 on `f82f8d99`: a node ran 20,000 jobs on its index with no progress.

It came with [the hold on trims](steady-trims-stall-catch-up.md). Each held trim took a row's share of every step's budget, and changed nothing. Once they took all of it, later trims were never reached, and a walk began each step with nothing left, until the hold ended.

A held trim with nothing to do now costs no budget. `trims_that_are_held_take_no_step_from_a_walk` fails without that. A step reads one more row for each held trim.
