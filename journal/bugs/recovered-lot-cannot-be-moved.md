# After a recovery, `ns show` names the wrong committee and `ns move` fails

Scripts: `recovered-lot-cannot-be-moved`
State: fixed

A model that tested recovery found it. The changelog promises that clients follow a recovery.

A namespace's own committee is recovered, and the owner resumes. An operator's `ns show` then exits 0, and names the parent committee, that one's members and no era. `ns move` exits 1 with "that prefix has a committee already". It showed in every run, and 0.5.0's `ns move` fails in the same way. Both work in the home that ran `ns resume`.

## Cause

A decreed committee's first charter has no handover, so its `Location` has an empty chain. `located` in crates/protocol/src/client.rs asks for a decree only if the chain names an unknown era. The client's directory thus stays in the old era, and `location` in crates/keelway/src/commands/ns.rs and `to` in crates/ops/src/relocate.rs go by it.

Old clients could not decode a location that named its era. So `ns show`, a move and its consent first ask for a certified head, which costs a round trip. `test_commands_keep_the_era_of_their_numbers` checks `ns show`.
