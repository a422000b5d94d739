# A running client that knows a move which a restore has undone stops at the next move

Scripts: `client-keeps-lost-move`
State: fixed

A model that tested the clients found it. A network was restored from backups that were older than a move. At that committee's next move, every write of the programs that had kept running ended `unknown` although it landed, and their reads timed out. Nothing said why.

The restored committee uses the same generations again. The client checked its certificates against the lost members, and took each honest node for a liar.

It cannot go over to the new charter. All that it sees is a second handover that a majority of the former members have signed, and those must not be able to take over a client that knows their successors.
Nothing that a restored committee can sign tells the two cases apart. The lost members could, but they may be gone, and no message asks them.

The first attempt only named the trouble. Once several nodes had shown another charter, the committee's requests ended as `diverged`, and the program had to be restarted.

[Eras](../eras.md) removed the cause, and that code with it. A recovered committee never uses a generation again, and the stewards' decree is what tells it from former members.
The tests are `a_client_that_knows_a_lost_move_follows_the_new_members` and `conformance/test_eras.py`.
