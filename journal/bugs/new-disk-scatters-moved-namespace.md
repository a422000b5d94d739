# A new disk scattered a moved namespace

Scripts: `new-disk-scatters-moved-namespace`
State: fixed

A model that tested the operator's tools found it. A namespace was moved to one operator's three nodes, and one of them then got a new disk. Two seats went to other operators.

The returning node was only one candidate for its seat, and a worse spread than the others. The repair's aim also cleared the pin, so the balancer moved the rest.

A chosen node with a new disk now takes its own seat again, and any repair of a pinned committee is pinned in turn, so only the member that must go is replaced. `traps/placements.rs` has the script. The fix costs nothing.
