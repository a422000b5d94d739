# A plan saw nothing to recover in a committee that had stalled in a move

Scripts: none
State: fixed

The simulator found it, in restores 420033247, 420054912 and 420067016. A joint charter was in the logs, and most incoming members were lost before it was certified. Nobody could be elected, and the plan said that every committee had its majority.

A plan judged only certified charters. A survey now names the incoming members of a log that ends in an uncertified one, and that log counts only if most of those have their data. The test is `a_committee_is_lost_with_most_incoming_members_of_a_move_that_it_never_certified`. It changes the survey's format, so the tool and the nodes must be of one release.
