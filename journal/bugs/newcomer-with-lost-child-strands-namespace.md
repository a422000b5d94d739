# A newcomer whose backup held a lost child took a namespace from the whole network

Scripts: `crash-backup-passes-over-objection`
State: fixed

A model that tested the operator's tools found it. A namespace was carved out and moved, and a restore undid that. A node with no seat was later put back from a backup that held the child. It got a seat in the parent, and led it.
It recorded the lost child as living, the other members gave up the namespace, and no node served it again.

A parent [is not copied onto a child that may be lost](lost-backup-replaces-saved-writes.md), but only a discarded replica looked for one. A newcomer was discarded if its node had had a seat in the committee or above it, and not for one below it.

It now is also discarded if its node holds a leaderless child from before the leap. It then abandons a child that never moved, and takes no offer beside one that did. The move waits, and the node's log says that it needs an empty folder.
The test is `nor_is_it_by_a_newcomer_which_would_then_hand_that_child_the_namespace`.
