# Undoing `--new-disk` lets a folder that has lost flushes take a vouch

Scripts: `undone-new-disk-hides-lost-flushes`
State: open

A model that tested the fixes to storage found it. docs/storage.md promises that a node refuses to start on bad bytes that were flushed, unless a reboot hides that, and that `--new-disk` can be undone. A saved write is never lost while most disks survive.

Two members save five writes while the third is down. Both are killed, with no reboot, and the end of one journal is garbled. That node refuses to start. Its operator uses `--new-disk`, sees that no quorum is left, and undoes it. The same files now start, and `status` advises a vouch. After that truthful vouch the next write gets number 7 again, and entries 7 to 11 stay lost when the intact member returns. It showed in 2 of 2 runs. Without `--new-disk` and its undoing, the node goes on refusing. 0.5.0 loses the same writes, since it never refuses.

The new disk's first opening calls `renounce_other_disks` in crates/store/src/note.rs, which deletes the old disk's note. That was the only proof that those flushes had finished, so `check_cut` now takes them for torn. And since `origin` comes back with the data, the folder is an original, which takes a vouch.

Also look at any reboot between the refusal and the next start, since the refusal leaves nothing on disk. From reading, `journal_tail` passes no note, so a stopped node's backup omits the same writes and exits 0.
