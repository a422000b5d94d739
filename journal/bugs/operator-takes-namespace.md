# One operator could take a namespace for itself

Scripts: `operator-takes-namespace`
State: fixed

A model that tested the operator's tools found it. The leader's operator moved another party's namespace to its own three nodes, and the other members erased their copies.

Members took any configuration from their leader. They now approve each move first, as [the journal](../approving-moves.md) describes. `traps/seizures.rs` and `cli/moves.rs` guard it.
