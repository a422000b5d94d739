# A guest's second line could be told `not_writer`

Scripts: none
State: fixed

A model that tested the clients suspected it, and a test showed it. `write --lines --invitation` stopped at line 2 if line 1 was turned away once, as it is in an election.

Only the first line carried the invitation, so a later one that reached the leader first was a stranger's. Each line now carries it until one is saved, as in TypeScript.

The test is `a_guests_second_line_may_reach_the_leader_before_its_first`.
