# `keelway dev` could not reopen a network with a retired node

Scripts: `dev-after-retire`
State: fixed

A model that tested the operator's tools found it. After `node retire` and `dev stop`, `dev` waited two minutes, failed, and killed the healthy nodes.

It waited for every node to be ready, and a retired node never is. Now a node is excused once another, which is ready, does not have it as a peer. The node's own word would not do, since one that was retired while it was down does not know.

The test is `a_dev_network_reopens_after_a_retirement` in `crates/keelway/tests/operators/leaving.rs`. Such a network takes 3 s longer to open.
