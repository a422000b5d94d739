# `resume` cannot repeat a later era's lost `--grants after`, and leaves the namespace shut

Scripts: `resume-stops-at-lost-fall`
State: fixed

A model that tested the clients' eras found it. docs/guarantees.md promises that opening a namespace repeats the revocations in any copy that a plan left out.

In era 1 a desk is revoked with `--grants after 5`, and a later plan passes over the copy that holds this. Entry 5 itself is kept. `ns resume` and Python's `resume` end with `other_era` at each repeat, and the namespace admits only its owners. Python's takes no era.

`Client::resumption` in `crates/client/src/eras.rs` gives the lost change with no era. The client has [not given its number](stored-number-trims-new-era.md) to its caller, so it is signed for era 0. The lost write names its own era, which `lacking_revocations` drops.

A resumption now [lowers that number](lost-fall-is-not-repeated.md), and signs it for the present era. The test is the script.
