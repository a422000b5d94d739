# A client that could reach only one URL was never told that a restore had shortened its log

Scripts: `one-url-never-hears-of-restore`
State: fixed

A model that tested the clients found it. Behind a balancer, with the nodes' own URLs out of reach, follows in all three clients got neither an error nor a new entry after a restore. Each client dropped its only connection again and again, which also slowed its other writes twentyfold.

[An earlier fix](one-gateway-says-diverged.md) asked for a shorter log or another charter to be shown at two URLs, if the client knew of more than one. That counted URLs which nodes had named and which never answer. Rust also counted a URL that was given twice as two.

One URL is now enough if it is the only one that the user gave, and the named ones have been dialled in vain, each once or seven in a row. That gives a liar nothing new if it was that URL from the start, since it could have named no other node.

It costs those dials before the first read fails, and two more for each further read. Where they time out instead of being refused, each takes one or two seconds. A client that was given two URLs, of which one stays down, [still waits for that one](dead-second-url-hides-restore.md).

The tests are `the_only_url_that_works_is_believed_that_a_log_is_shorter`, the one after it, and the second in `sdk/typescript/test/agreement.test.ts`.
