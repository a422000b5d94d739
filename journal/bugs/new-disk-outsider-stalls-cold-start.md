# An outsider on a new disk stalls the roster's cold start, and `status` says to start it

Scripts: `new-disk-outsider-stalls-cold-start`
State: open for lack of time

A model that tested recoveries found it. Four nodes lose power, and the one outside the roster's committee returns with `--new-disk`. The network does not serve, and `status` says "start those, such as n4" of a node that is running.

`hear_present` in `crates/core/src/restore/roll_call.rs` counts an outsider only if it answers from the disk that the roster lists. That is right, since a new disk has forgotten any move. But the roster cannot list the new disk until it serves, and the advice does not tell such a node from a silent one.

A power cut during `recover apply` can end the same way, and the repeated `apply` then exits 4. `node vouch` on each node ended both waits. The cure is for `status` to name the new disk, and to advise only that.
