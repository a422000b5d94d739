# What a leader had said before a restore let in a charter that the restore had undone

Scripts: none
State: fixed

A model that read the restore code suspected it, and a simulator script showed it. In a committee that had once been restored, C heard from the leader that there had been a move, but never got the charters.
The other members were restored to before the move, and C went on with them. When another node sent it the undone charters, C gave up its seat and its data.

Restored members [give way to a history that has a leader](lost-charter-erases-restored-committee.md). A node remembered that a leader had spoken for as long as it ran, so the word outlasted the next restore.

It now forgets that whenever its own log of the committee enters another term after a restore. A living leader speaks again in each round, so giving way takes at most one round longer.
The test is `what_a_leader_said_before_a_restore_lets_in_no_charter_that_it_has_undone`.
