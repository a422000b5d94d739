# A follower that has left makes another worker exit 0 with a backlog

Scripts: `failed-follower-ends-other-worker`
State: open

A model that tested the clients found it. Without `--follow`, a worker ends once the group has dealt with every share, other than those that a following worker holds.

A worker was paused past its lease in its first batch. A following worker took over, its command failed, and it left the group. The first worker then exited 0 after 52 of 1,000 bids, with no other worker in the group. It showed in 5 of 5 runs. The control, with the same pause and no follower, got all 1,000. The places do not move, so a later run should get the rest.

Each renewal of a follower calls its shares done (`crates/client/src/group/seat.rs:296`). The ledger keeps those marks after that worker leaves or loses its lease, and line 187 takes them for finished work.

`sdk/typescript/src/group/worker.ts` has the same test. From reading, a `seek` keeps the marks too, and also drops every worker, so it could stand in for the pause.
