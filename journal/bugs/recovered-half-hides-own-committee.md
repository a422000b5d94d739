# After a recovery, some nodes never serve a namespace whose own committee lost nothing

Scripts: `recovered-half-hides-own-committee`
State: open

A model that tested the core found it. It breaks the promises that other namespaces keep working when a committee loses its majority, and that any node takes any call.

A lot got a committee of its own, which never moved. Its parent later split, as it does when the network grows, and the half over the lot's ID moved to three other nodes. Those lost their disks, and a decree replaced the half and kept the lot.
While a neighbour in that half was in use through those nodes, none of them gave the lot's head in 20 s, in 4 of 4 runs. HTTP answered 503, and `status` said that every committee had a quorum. The command line still saved a write, since it turns to other nodes.
When the lot got its committee after the split, every node served it, in 3 of 3 runs.

## Cause

This comes from reading. The roster does not list an own committee that has never moved, since its parent's members answer for it. A decree gives the new members only the kept child's prefix, and not its birth.
So a kept child posts itself, but only if the committee that *signed its birth* was replaced (`has_lost_parent`, crates/core/src/control/roster/mod.rs:141). Here that one lives on. The committee that gateways ask is the nearest one above the lot, and that was replaced.
Its leader parks the request for a child that it does not know (crates/core/src/member/parked.rs).

A gateway asks other nodes about children only when its whole route to the parent stalls (`seek_children`, crates/gateway/src/lib.rs:646). Any answer for another namespace starts that wait again. So the fault cures itself on an idle node, and lasts on one that is in use.

## Where else to look

A node that joins later knows no more than these did. A kept child of a replaced signer is as hard to find until its leader has posted it.
