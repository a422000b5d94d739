# A network that was rsynced back from snapshots made no leap

Scripts: `lost-backup-replaces-saved-writes`
State: fixed

A model that tested restores found it. Three running nodes were put back from snapshots with `rsync -a --delete`. None noticed, so the committee went on unconfirmed and without a leap of terms. One member later came back from a snapshot of the undone history, and its entries replaced saved writes.

The file `origin` was made afresh only at a start and at a change of members. The snapshot's was thus the same as the live one, and rsync skipped it.

The mark now also names the journal's newest segment and its birth time, so a restore that replaces or removes that file shows even if it leaves `origin` alone. A node also renews the mark within 5 s of any flush and at a gentle stop, so a restore that overwrites files in place brings back a mark that no longer fits. Neither rule compares a time with the clock.

Taking `confirm-restore` on any gated node as word of a copy was weighed and left out. Here the committee had gone on before the confirmation, and after a plain power cut it would make a needless leap.

The tests are `a_restore_that_leaves_the_mark_alone_is_noticed`, `so_is_a_snapshot_that_is_written_in_place` and `nothing_that_a_node_does_to_its_journal_makes_a_copy`. A node that writes makes three more syncs every 5 s, for which no write waits.

An overwrite in place still passes for a power cut if the node was killed within 5 s of the snapshot. One that leaves `origin` out [is now noticed](journal-is-restored-in-place.md).
