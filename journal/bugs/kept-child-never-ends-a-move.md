# A committee that a recovery kept can never end a move or a repair, and floods the roster

Scripts: `kept-child-never-ends-a-move`
State: open

A model that tested the core found it. It breaks the promises that a dead or retired member is replaced, and that other namespaces keep working when a committee loses its majority.

The first committee changed a member 16 times, and a lot then got a committee of its own. The first committee lost two disks, was recovered, and changed a member once more. Then a member of the lot's committee died and was retired.
The repair stayed in its joint charter for all of 60 s, in 4 of 4 runs, so the committee went on needing majorities of both sets. `status` said to check the roster's committee, which was healthy.
Meanwhile the roster, which cannot be trimmed, grew by about 265 entries. With 8 earlier changes the repair ended at once and added 3 entries, in 3 of 3 runs.

## Cause

This comes from reading. A node keeps one posted generation for each prefix, and `is_posted` demands that it be of the same era (crates/core/src/control/roster/mod.rs:127). Once the recovered parent has posted a move, all the handovers of its earlier era count as missing from the roster.
The kept child's chain begins with those, and a post takes the first 32 that are missing (line 156). Posting them changes nothing, since they are not later than the generation that is kept. So if the replaced ancestors had 32 handovers before the child's birth, which is 16 moves in their whole lives, the leader posts the same 32 for ever.

## Where else to look

One post serves all the committees that a node leads, so a stuck child may hold up the moves of those after it. The repeats are charged to the allowance of that operator's nodes, which they also need to list a new disk. Neither was tried.
With fewer than 32 old handovers, every post of a kept child repeats them all.
