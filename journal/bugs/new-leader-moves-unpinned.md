# A move whose leader changed early was finished without its pin

Scripts: none
State: fixed

A model that read the code suspected it, and a simulator script showed it. With a member down, the leader put the aim of `ns move` in the log, and [waited for that member's version](move-is-undone.md) before it added the pin.
If the leader changed in those 2.5 s, the next one finished the move and knew of no pin. The balancer was then free to undo it, and by the code the command could still exit 0.

The leader now holds the aim back until the pin can go with it. A change of leader in that time loses both. The command then tells the new leader, or fails if it cannot.
The test is `a_move_whose_leader_changes_is_pinned_if_it_begins_at_all`. A move begins no later than before, and a repair waits for it for up to 2.5 s.
