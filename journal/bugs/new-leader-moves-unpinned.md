# A move whose leader changed early was finished without its pin

Scripts: `move-loses-pin-at-restart`
State: fixed

A model that read the code suspected it, and a simulator script showed it. So did a model that tested the core, on real processes. With a member down, the leader put the aim of `ns move` in the log, and [waited for that member's version](move-is-undone.md) before it added the pin.
If the leader changed in those 2.5 s, the next one finished the move and knew of no pin. The balancer was then free to undo it, and the command still exited 0.

The leader now holds the aim back until the pin can go with it. A change of leader in that time loses both. The command then tells the new leader, or fails if it cannot.
The test is `a_move_whose_leader_changes_is_pinned_if_it_begins_at_all`. A move begins no later than before, and a repair waits for it for up to 2.5 s.

## A pin that was renewed too soon

The same tester held a member at `version = 1`, and moved a pinned committee half a second later. The member then rejected the batch with the pin again and again. To get a renewed pin into its aim's batch, the leader had asked nobody for a version.

Now that the aim can wait, a renewal asks every member but those that are already silent. The test is `a_pin_is_not_renewed_beside_a_member_that_has_just_been_held_at_an_older_version`.
