# One gateway could end a client's follows as `diverged`

Scripts: `one-gateway-says-diverged`
State: fixed

A model that tested [the new `diverged`](client-keeps-lost-move.md) found it. While the honest nodes were down, a client came back to one gateway again and again. That gateway replayed a charter from before a restore, and the client counted it as three nodes.
The older rule for a head that is too low counted answers in the same way, so a replayed head could end a read as `Behind`.

Both now share one count in each client, which also needs two different URLs if the client [has more than one](one-url-never-hears-of-restore.md). Asking for three was weighed, but then a network of three with one node down would never tell a reader of a restore.
A client that was given two nodes, of which one is down, now waits or times out until that one is back.

`nor_does_one_that_replays_again_and_again_while_the_others_are_down` fails without the fix, for the charter and for the head. TypeScript has `agreement.test.ts`, and the script.
