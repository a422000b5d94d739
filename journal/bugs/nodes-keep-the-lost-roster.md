# Nodes went on by a lost roster that was recovered empty

Scripts: `nodes-keep-the-lost-roster`
State: fixed

A model that tested recovery found it, and so did a random restore. No backup held the roster, so it began again with 8 entries. Its members went by their copies of 15, and a node that was added never served.

A node doubted its copy only if a neighbour's differed. A decree for the roster now casts that doubt, and so does a start with a copy that lacks the decree.

The test is `nodes_that_all_hold_the_lost_roster_give_it_up_for_an_empty_one`.
