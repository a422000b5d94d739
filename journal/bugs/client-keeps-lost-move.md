# A running client that knows a move which a restore has undone stops at the next move

Scripts: `client-keeps-lost-move`
State: open after a failed attempt

A model that tested the clients found it. A network was restored from backups that were older than a move. At that committee's next move, every write of the programs that had kept running ended `unknown` although it landed, and their reads timed out. Nothing said why.

The restored committee uses the same generations again. The client checked its certificates against the lost members, and took each honest node for a liar.

It cannot go over to the new charter. All that it sees is a second handover that a majority of the former members have signed, and those must not be able to take over a client that knows their successors.
Nothing that a restored committee can sign tells the two cases apart. The lost members could, but they may be gone, and no message asks them.

So the client now says what has happened. When a certificate fails under a charter that came in a handover, it asks that node for its chain. Once another charter has been proved three times, by [more than one node](one-gateway-says-diverged.md) if it knows of more, that committee's requests end at once as `diverged`, and the message says to start a new client.
That also frees the connection for other committees. A node that forges such a certificate is left one round trip later than before.

The tests are `a_client_that_knows_a_move_which_a_restore_has_undone_says_so_at_once`, `one_node_that_shows_another_move_ends_nothing` and `sdk/typescript/test/restore.test.ts`. The script still fails, since it asks that the old programs go on working.
