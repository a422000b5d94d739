# `node doctor` passes a node whose peer address leads to another port or node

Scripts: `doctor-passes-wrong-peer-address`
State: fixed

A model that tested the operator's tools found it. docs/operators.md promises that `doctor` checks the advertised addresses and the peers' ports, and exits 1 if any is wrong.

A node advertises its client port as its peer address, or another node's peer address. No node can dial it. `node init` and `node add` accept both, and `doctor` says "3 peer ports answer" and exits 0. It showed for both slips in 3 of 3 runs. A closed port is reported.

`peers` in crates/ops/src/doctor.rs only opened a TCP connection, and did not see whose key answered. The node's own dials kept its committee's trial passing.

`doctor` now makes the peers' TLS handshake, and demands the listed node's key. It uses a new key of its own, since a second connection under the node's key would look like a twin. The test is `doctor_finds_something_else_at_a_peer_address`. It costs a handshake for each fellow member. `node add` still takes an address that another node lists, which a replacement on the same host needs.
