# The console called every committee healthy while one was dead

Scripts: `console-misses-dead-committee`, `console-loses-dead-committee`
State: fixed

A model that tested the operator's tools found it. A namespace's own committee had never moved, its parent had moved away, and all its members were down. `status` named it, but each console dropped its row and counted the rest as healthy.

The [fix for `status`](status-misses-unmoved-committee.md), which asks each parent for its children, was only in the command. Both now share that code. The console asks one call at a time and at most 128 a second,
and keeps at most 32,768 such committees. So in a large network the row can take a pass over all the shared committees to appear.

At first it asked only while a node was absent, and kept only children whose members' nodes were all down. A model that tested the fix lost the row again by retiring the dead nodes, and by bringing one back on a new disk. Both filters are gone.

`neither_status_nor_the_console_misses_a_committee_of_which_only_its_parent_knows` shows it, also with a new disk, and fails without the fix.
