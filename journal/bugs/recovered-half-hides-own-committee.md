# After a recovery, some nodes never serve a namespace whose own committee lost nothing

Scripts: `recovered-half-hides-own-committee`
State: fixed

A model that tested the core found it. It breaks the promises that other namespaces keep working when a committee loses its majority, and that any node takes any call.

A lot got a committee of its own, which never moved. Its parent later split, as it does when the network grows, and the half over the lot's ID moved to three other nodes. Those lost their disks, and a decree replaced the half and kept the lot.
While a neighbour in that half was in use through those nodes, none of them gave the lot's head in 20 s, in 4 of 4 runs. HTTP answered 503, and `status` said that every committee had a quorum. The command line still saved a write, since it turns to other nodes.
When the lot got its committee after the split, every node served it, in 3 of 3 runs.

The roster does not list an own committee that has never moved, since its parent's members answer for it. A kept child posted itself only if the committee that signed its birth was replaced. Here that one lived on, and gateways ask the nearest committee above the lot, which was replaced.

A child now posts itself in either case, which costs its chain in the roster. The test is `a_kept_child_is_posted_when_a_half_that_was_split_off_above_it_is_replaced`.
