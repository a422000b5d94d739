# A note on a node's old host made a known copy count at once

Scripts: `old-hosts-note-hides-copy`
State: fixed

A model that tested the operator's tools found it. Two of three nodes moved, a write was saved, and the move was rolled back from the same archives onto the old hosts, which had not rebooted. The two went on without the third, and gave the write's number again.

The node saw that its files were copies, but used that only when it drew a new start ID. The old host's note matched the archive exactly, so it drew none.

A copy now drops the note before it opens its data. The model does the same. `a_note_that_still_matches_a_copy_lifts_no_gate` in `traps/revivals.rs` loses the write without the rule.

The cost is that a folder which is copied to another disk of the same host must rejoin, as one that is copied to another host does.
