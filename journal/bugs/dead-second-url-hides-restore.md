# A client with two URLs, of which one stays down, is not told that a restore has shortened its log

Scripts: `dead-second-url-hides-restore`
State: fixed

A model that tested the clients found it. Python and TypeScript follows were given a balancer's URL and a dead one, and could not reach the nodes' own URLs. For 45 s after a restore they got neither an error nor the new entry.

A shorter log must be [shown at two URLs](one-url-never-hears-of-restore.md), unless the user gave only one.

Two cures were weighed, and neither was built.

- **Believing one URL once all others have been dialled in vain** would bring back [one-gateway-says-diverged](one-gateway-says-diverged.md), in which the honest nodes are down and one gateway replays an old head.
- **Comparing certificates' terms** looks sound. A restore makes the term leap, and a replayed head cannot have a later term than the one in which the client saw the longer log. Both clients would have to keep the committee and term beside each namespace's size. It would not help a read from a cursor, which holds no term.

[Eras](../eras.md) are the second cure, with a number that the stewards sign and that cursors hold. A head of a later era cannot be a replay, so one node's answer is enough. The test is `a_follow_that_saw_more_is_told_by_one_node_and_can_go_on`.
