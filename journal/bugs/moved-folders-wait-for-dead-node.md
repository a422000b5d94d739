# Members whose folders were moved wait for ever for a dead node that holds no seat

Scripts: `moved-folders-wait-for-dead-node`
State: open

A model that tested the operator's tools found it. The only node outside the roster's committee was dead, and the three members were moved with `depart` and `--arrive`. All ran with all their data, and served nothing. `node vouch` was refused, and `node retire` needs the stalled roster.

From reading, an arrival takes no vouch (`raft/gate.rs`), and the roll call has no other way past a dead outsider. No fix has been tried, and one must go through the model first.
