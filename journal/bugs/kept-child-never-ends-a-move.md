# A committee that a recovery kept can never end a move or a repair, and floods the roster

Scripts: `kept-child-never-ends-a-move`
State: fixed

A model that tested the core found it. It breaks the promises that a dead or retired member is replaced, and that other namespaces keep working when a committee loses its majority.

The first committee changed a member 16 times, and a lot then got a committee of its own. The first committee lost two disks, was recovered, and changed a member once more. Then a member of the lot's committee died and was retired.
The repair stayed in its joint charter for all of 60 s, in 4 of 4 runs, so the committee went on needing majorities of both sets. `status` said to check the roster's committee, which was healthy.
Meanwhile the roster, which cannot be trimmed, grew by about 265 entries. With 8 earlier changes the repair ended at once and added 3 entries, in 3 of 3 runs.

A node kept one posted generation for each prefix. Once the recovered parent had posted a move, all the handovers of its earlier era counted as missing from the roster. The kept child's chain begins with those, and a post takes the first 32 that are missing, so the leader posted the same 32 for ever.

A node now keeps a generation for each era, which costs 8 bytes each. An old row reads as a list of one. The test is `a_kept_child_with_a_long_ancestry_ends_its_moves`.
