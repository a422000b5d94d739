# `ok-to-stop` counts on a restarted node that does not sign yet

Scripts: `ok-to-stop-counts-starting-node`
State: fixed

A model that tested the operator's tools found it. docs/operators.md promises that `ok-to-stop` exits 0 only if every committee would keep its quorum.

Packets to the peer port of a node with no seat are dropped. In a rolling restart one follower comes back, and `ok-to-stop` at once allows the other to stop, while the first one's `/readyz` answers 503. The next write waits 2.6 s. It showed in 2 of 2 runs. The write takes under 0.1 s without the dropped packets, and on 0.5.0.

## Cause

A node that starts now signs no batch until its peers have been asked for decrees (`Canvass::lets_sign`). It still stores batches, and its seats do not say that they are gated. The trial sees it store a batch that the other two certify, and so counts it.

## Fix

`/v1/seats` says `starting` until the node signs, and `ok-to-stop` counts such a node as one that is stopping. It costs a rolling restart that wait. The test is `no_stop_counts_on_a_member_that_does_not_sign_yet` in `crates/keelway/tests/operators/health.rs`.
