# A node that knew an undone move made `ok-to-stop` say yes for a needed member

Scripts: `undone-move-fools-ok-to-stop`
State: fixed

A model that tested restores found it. A committee moved from a, b, c to b, c, d after a backup. All but d were restored, and d returned on its own disk. With b down, `ok-to-stop a` said yes, and writes stopped with a. `status` also said "no quorum" while writes were saved. Nothing was lost.

A survey took the members of the highest generation that any voter reported, and passed over only copies. So d's lost list beat the leader's.

A survey now goes by a leader whose generation most of its ungated members share. A later list that it passes over, and the list of any ungated leader that it does not go by, count as the aim of a move does: a stop must leave them a quorum too.

`a_node_that_knows_an_undone_move_neither_frees_a_member_nor_stalls_its_committee` and `a_stop_must_be_safe_under_both_lists_when_a_leader_has_no_following` test both sides.

Until d gets `--new-disk`, `ok-to-stop` may say no for a member that only the lost list needs. `status` does not name d as a node that needs it.
