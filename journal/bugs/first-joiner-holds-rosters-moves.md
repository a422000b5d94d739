# One dead node with no seat stops every move of the roster's committee, and `status` gives a false reason

Scripts: `first-joiner-holds-rosters-moves`, `roster-move-waits-for-first-joiner`
State: open

A model that tested the core found it. It breaks the promises that a drained node gives up its seats, and that a move of the roster's committee waits for half of its outsiders.

Five nodes joined three founders, and took no seat. The first of them died, and a founder was drained. The move stayed in its joint charter for all of 40 s, in 3 of 3 runs, though four of five outsiders ran.
`status` said that half of the nodes outside the committee had yet to store the move. Its advice, to start or retire the dead node, named the right one. When the last node to join died instead, the move ended at once, in 3 of 3 runs.

## Cause

The leader needs half of *every* list of outsiders since its members were seated (`tell_outsiders` in crates/core/src/restore/leaving.rs). Nodes join one at a time, so one of those lists holds only the first.
[The rule](../cold-starts.md) is meant, and guards against old images. But docs/guarantees.md and `status` state a weaker one. The script passes if the move ends, or if `status` names the node and gives the true reason.

## Where else to look

A repair should wait in the same way, with a dead member among those whose majority it still needs. So should a former root, whose prefix covers the network ID. `ok-to-stop` was not asked about that node.

`status` and the docs now state the true rule, so the script passes. The move still waits until that node is started or retired, which the second script shows by failing.

`status` used to name the first eight of all the nodes that lacked the move, which could leave out the one that mattered. It now names only those on a list that falls short (`the_status_names_only_the_outsiders_that_hold_a_move_up`).
The wait itself must stay. An image from just after the first node joined asks only that node, so `so_must_half_of_each_earlier_list` revives the old committee without it.
