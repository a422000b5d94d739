# A former steward could make a reader undo saved entries

Scripts: `former-steward-misleads-client`
State: fixed

A model that listed the known faults found it. A steward whose key had been rotated out recovered one node that was cut off, from a backup made before the rotation. A reader that resumed through that node exited 6, and was told to undo five of its twelve entries. The other two members still had all twelve.

A decree proves only the rotations that it shows, so [a client that knows no later decree](../eras.md#former-stewards) believed it.

A client now asks for the rotations as it connects and whenever it looks for nodes, and the command line keeps them in its home. A new decree must be signed by enough of the last stewards, or by their successors. Older decrees must stay good, so the node also lists those that it holds.

| Rejected | Why |
|---|---|
| Reading the roster's policy | Every bidder would fetch it from one committee |
| A new kind of request | An older node would close the connection. It passes over a `Cancel` for an unused tag |
| Taking each node's list | The former steward's node would list its own decree |
| Taking only the first list | One node that leaves a decree out would shut the client out for good. So two of the user's URLs overrule it |

It costs nine bytes for each question, and no answer until stewards have changed. After a recovery that loses a rotation, a client that knew of it refuses the decree, as a node does. It must be restarted, or its home's `networks/ID.stewards` deleted.

A client that has never reached an honest node since the rotation has only the network ID, and nothing can protect it. So former keys must still be destroyed.

The tests are `a_former_stewards_decree_counts_only_if_it_was_listed`, `two_nodes_make_up_for_a_list_that_left_a_decree_out` and `test_a_former_stewards_old_decree_counts_and_a_new_one_does_not`.

The question at first went ahead of a connection's first write, in the same message. Two scripts, whose relays look at a message's first byte, could then not be set up. Rust's client now ends its message after the question. Sending the question after the waiting writes was tried first. That changed the simulator's timing, and `jitter_seldom_moves_the_lead_from_the_shortest_path` then failed, so that trap has little margin.
