# After a recovery that loses the first change of stewards, clients refuse every node

Scripts: `lost-first-rotation-shuts-out-clients`
State: fixed

A model that tested the clients found it, and no release had it. docs/clients.md promises that a reader that lost nothing goes on, and that a client refuses a former steward's decree only until two of its URLs list it.

The stewards change after the last backup. Every disk is lost, and the backup's steward recovers. A Python follower with three URLs then waits, with no entry and no error. Commands from a home that knew of the change time out, writes too. If the backup holds the naming of a recovery key, which counts as a rotation, both go on.

`show_stewards` in `crates/core/src/restore/decrees/desk.rs` answers only if the roster has a rotation. The recovered one has none, so no node lists the decree, and the rule of two witnesses in `crates/protocol/src/stewards.rs` never applies. From reading, TypeScript is shut out too.

[The journal](former-steward-misleads-client.md) names a way back, which is to restart the client or delete `networks/ID.stewards`. Neither the error, the manual nor the known issues do.

A node now also answers if it holds a decree. That costs one small answer for each question in a recovered network. A client with a single URL must still be restarted. The test is `test_a_former_stewards_old_decree_counts_and_a_new_one_does_not`, which had expected a home with five URLs to be shut out. It now expects that only of a home with one.
