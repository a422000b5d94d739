# Undoing `--new-disk` leaves a node that takes its own data for a copy

Scripts: `undone-new-disk-is-a-copy`
State: fixed

A model that tested the operator's tools found it. docs/storage.md promises: "To undo `--new-disk`, stop the node and move the contents of that folder back."

One member of three is dead, and another has one bad byte in an idle namespace. Its operator starts it with `--new-disk`, sees that no quorum is left, and undoes that. The node now says that its data is a copy, and refuses `node vouch`. The committee saves nothing although two of its disks survive, and `status` advises a decree. It showed in 3 of 3 runs. With a reboot and a vouch in place of `--new-disk`, writes go on.

`set_aside` in crates/disk/src/lib.rs leaves `origin` behind, and `init_disk` in crates/node/src/process.rs overwrites it with the new journal's mark. The old journal then matches no mark.

A folder that was a copy before it was set aside must stay one. The manual also omits that the new `journal` and `tables` must first be moved away.

**The fix.** The mark is set aside with the data, and so comes back with it. The test is `data_that_was_set_aside_and_moved_back_is_what_it_was`.
