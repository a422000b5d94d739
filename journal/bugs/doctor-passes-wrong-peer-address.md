# `node doctor` passes a node whose peer address leads to another port or node

Scripts: `doctor-passes-wrong-peer-address`
State: open

A model that tested the operator's tools found it. docs/operators.md promises that `doctor` checks the advertised addresses and the peers' ports, and exits 1 if any is wrong.

A node advertises its client port as its peer address, or another node's peer address. No node can dial it. `node init` and `node add` accept both, and `doctor` says "3 peer ports answer" and exits 0. It showed for both slips in 3 of 3 runs. A closed port is reported.

`peers` in crates/ops/src/doctor.rs only opens a TCP connection, and does not see whose key answers. The node's own dials keep its committee's trial passing.

`network found` refuses two cards with one address, and `node add` does not. From reading, two nodes with such a slip can never reach each other.
