# Nodes reuse numbers after a rollback that their restart notes prove

Scripts: `note-proves-rollback-in-vain`
State: fixed

A model that tested the operator's tools found it. docs/guarantees.md promises that a majority of known copies never serves. It excuses images only because the nodes then hold the same bytes as in a harmless history. Here they do not.

Three nodes are stopped, and their file systems are rolled back to snapshots, which the operator does not mark as copies. No host reboots. Each restart note says that its disk had come further, which no power cut explains. The nodes start with no warning, 20 saved writes are gone, and the next write gets number 7 after 26. It showed in 2 of 2 runs, with hard links standing in for the snapshots. With the folders marked, the committee waits.

`open_with` in crates/store/src/recovery.rs treats a note that is ahead of the disk as no note. The new start is then an original's, so it joins a cold quorum and, from reading, takes a vouch. It could be a copy's.

A note of a later opening of the same disk is thrown away too. A fix must still let a folder arrive on a host that keeps an older note.

**The fix.** A journal that ends before the note of any opening starts as a copy. That note stays until the new start is on disk. The simulator's images had kept their hosts' notes, so 26 scripts met this rule first. An image now comes with a reboot, and storms also roll disks back without one. The test is `members_whose_notes_prove_a_rollback_give_no_number_twice`.
