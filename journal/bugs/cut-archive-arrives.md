# `--arrive` passes a copy whose archive is cut, and the move then deletes the last copy

Scripts: `cut-archive-arrives`
State: fixed

A model that tested the operator's tools found it. docs/operators.md promises that `--arrive` reads all the data to check that it is whole, and then has the old folder deleted. docs/recovery.md promises that nodes keep omitted entries in `archive/`.

A lost node returns, and archives the only copy of 20 saved writes that a recovery left out. Its folder is later moved, and the copy of the archive is cut short. The copy arrives, the original is deleted, and none of the 20 can be exported. It showed in 2 of 2 runs. A copy that is cut in the journal is refused.

`PARTS` in crates/node/src/inventory.rs leaves out `archive`, so `node depart` takes no checksum of it.

The same goes for `set-aside` folders. `flush_copy` in crates/node/src/folders.rs uses that list too, so from reading a power cut soon after an arrival can lose an archive that was copied whole.

**The fix.** The checksums and the flush cover `archive` and the `set-aside` folders. Extra files there pass, since a folder that departed under 0.5.0 lists none. The test is `so_must_its_archives_and_what_was_set_aside_be`.
