# An interrupted `ns resume` is a conflict when it is repeated under its ID

Scripts: `retried-resume-is-a-conflict`
State: fixed

A model that tested the clients found it, and no release had it. docs/clients.md promises that repeating a change of several entries under its ID saves those that are missing. A resumption that is not saved prints that advice itself.

`ns resume --id` has [lost revocations](passed-over-copy-loses-revocation.md) to repeat, and is killed after its first entries. The same command then exits 3 with "entry 4 has this write's ID and other content", and the lot stays shut. It opens only under another ID, or none.

`Client::resumption` in `crates/client/src/eras.rs` leaves out the steps that are saved. `Changes::draft` names each step by its position, so the first that is left takes the name of the shut `Resume`. From reading, the proxy's `resume` with an `Idempotency-Key` has the same fault.

## Fix

`resume` needs no ID, since its steps follow from the log. If it is given one, that names the last step as before. The earlier steps are now named by their content and not by their position, so a repeat gives each the same name. The command line and the proxy share that code.

Ignoring the ID was the other choice. A late retry of a resumption would then open a namespace that its owners had shut since, which the ID prevents today. The test is `a_resumption_that_starts_again_gives_each_step_the_same_name`.
