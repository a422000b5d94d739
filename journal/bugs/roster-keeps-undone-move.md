# An intact roster tells every node of a move that another committee's restore has undone

Scripts: none
State: fixed

A model that read the restore code suspected it, and a simulator script shows it. A committee moves, and the roster records that. Its new members lose their disks. The former ones are restored from before the move, and confirmed while they cannot reach the others.
They keep their seats and serve their own clients, and nothing is lost. But every other node learns the move from the roster, even on an empty folder, and looks only for the lost members.

A node never drops a charter that it has learned, and the roster never drops an entry. A fix needs a proof that a restore has undone a charter, which nodes and clients would have to check. That was not tried.
The move must have replaced every member. In a script where two of the three stayed, a new node was served.

To undo a move, restore the roster's committee to before it as well. The ignored `a_new_node_finds_a_restored_committee_whose_undone_move_the_roster_holds` shows the bug.

The mechanism that this describes is gone. [Decrees](../decrees.md) replaced it, and `a_newcomer_and_a_gateway_that_know_a_lost_move_join_the_new_era` guards the same promise.
