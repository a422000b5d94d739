# Undoing `--new-disk` lets a folder that has lost flushes take a vouch

Scripts: `undone-new-disk-hides-lost-flushes`
State: fixed

A model that tested the fixes to storage found it. docs/storage.md promises that a node refuses to start on bad bytes that were flushed, unless a reboot hides that, and that `--new-disk` can be undone. A saved write is never lost while most disks survive.

Two members save five writes while the third is down. Both are killed, with no reboot, and the end of one journal is garbled. That node refuses to start. Its operator uses `--new-disk`, sees that no quorum is left, and undoes it. The same files now start, and `status` advises a vouch. After that truthful vouch the next write gets number 7 again, and entries 7 to 11 stay lost when the intact member returns. It showed in 2 of 2 runs. Without `--new-disk` and its undoing, the node goes on refusing. 0.5.0 loses the same writes, since it never refuses.

The new disk's first opening deleted the note of the old disk's journal, so that the old disk would draw a new start ID. That note was also the only proof that those flushes had finished, so they now passed for torn. A reboot after the refusal did the same, since the refusal left nothing on disk.

**The fix.** An opening deletes the note of each other disk's index instead, which costs that disk its start ID just as well. And a refusal that rests on the note alone stores the note's position in the index, so it outlasts a reboot. That costs one write to a damaged folder, and changes no format.

The tests are `a_run_on_another_disk_hides_no_lost_flush` and `a_refusal_outlasts_a_reboot`.

A stopped node's backup reads no note. From reading, it reports this damage once the node has refused to start, but before that it omits those writes and exits 0.
