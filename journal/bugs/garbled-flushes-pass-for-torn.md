# A node cuts finished flushes as torn, against its own note, and a truthful vouch then loses them

Scripts: `garbled-flushes-pass-for-torn`
State: fixed

A model that tested the operator's tools found it. docs/storage.md promises that a node refuses to start on bad bytes that its note shows were flushed. A saved write is never lost while most disks survive.

Two members save five writes while the third is down. Both are killed, with no reboot, and the last 2 KB of one journal are garbled. That node starts with no warning. The third returns, and `status` advises a vouch for a disk that was never restored, if the other cannot come back. After that truthful vouch the next write gets number 7 again. Entries 7 to 11 stay lost when the intact member returns. It showed in 2 of 2 runs. With one bad byte at the same place, the node refuses to start.

`Scanned::check_cut` in crates/store/src/recovery.rs asks whether the cut lies within the note's last flush, `note.from..note.to`. A cut before `note.from` passes if no later frame is left whole. One bad block of 4 KiB holds several small flushes.

From reading, a tail that is zeroed or cut off passes too, even within the last flush, since `cut_bytes` is then 0. `note-proves-rollback-in-vain` has the same root: a disk that is behind its note counts as a mere reboot.

**The fix.** Bad bytes anywhere before the note's end are damage. A tail that is zeroed or cut off looks like a rollback, so it starts as a copy, which takes no vouch. The test is `flushes_that_the_note_shows_never_pass_for_torn`.
