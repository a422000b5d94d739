# Retired nodes that run again hold up clients, and mislead `status`

Scripts: `retired-node-holds-clients`
State: fixed

A model that tested recoveries found it. Three founders are replaced, retired and started again, and they are first in the client's profile. The three living nodes then lose power and return, and serve a client that knows only one of them.

A write with the whole profile took 6 s in the script, and 14 s or its whole time-out in the first trial. `status` exits 4, says that no committee has a quorum, and says that each living node "does not store its leader's batches". No data was harmed. With the retired nodes off, the write takes under a second and `status` exits 0.

There were two causes. Peers shut a retired node out, but it still greeted clients and answered their pings. A client gives such a node 2 s, and each next one twice as long. The power cut only ended the links that had outlived the retirement.
And `status` asked for its trial batches through whichever node it had reached. When none came, it blamed the committees, and each member for not storing a batch that was never made. Any gateway that was cut off from its peers would have done the same.

A node that is shut out now hangs up on a client's first write or query, which sends every client on at once. It still takes the stewards' calls for a recovery.
One that was retired while it was off cannot read that entry, so its peers say so as they refuse it. It believes a majority of the roster's committee, since one peer's word would let any operator empty another's node.
`status`, `ok-to-stop` and `doctor` now ask each committee's own leader for the trial, and also visit the roster's nodes that their gateway does not list.

The tests are `retired_nodes_that_run_again_send_their_clients_on` in the simulator, and `status_through_a_node_that_reaches_no_committee_blames_none`.
A retired node that knows no living member of the roster's committee cannot learn its state, and costs a client the usual wait.
