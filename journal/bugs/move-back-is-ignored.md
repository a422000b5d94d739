# `ns move` did not look at where the committee was going

Scripts: `move-back-is-ignored`, `move-to-drained-waits-for-ever`
State: fixed

A model that tested the operator's tools found both. A move back to the present members said "moved" while an earlier move went on. A move to a drained node was called off by the next review, and the command waited for ever.

The command looked only at the charter. `/status` now shows each committee's aim. The command ends only once that is the wanted one, and fails if it stays another for about ten seconds. A leader also refuses a move to a drained or retired node.

`operators/restores.rs` calls a move off, and `traps/placements.rs` has the refusal. The command can see the aim only through a member whose settings it was given.
