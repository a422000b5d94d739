# After a recovery from a full member and a move, no backup of the namespace is usable

Scripts: `moved-lot-loses-its-leave`
State: fixed

A model that tested recovery found it. docs/recovery.md promises that a backup holds the entries that the node knows to be committed, and docs/guarantees.md that a recovery keeps them.

A namespace is recovered from a full member that had dropped 9 trimmed entries. The owner resumes, fresh backups are taken, and the committee moves. The new members are healthy, but a backup of one exits 0 and calls the namespace unfinished. Two disks are then lost. The second recovery keeps none of the 50 later writes, though the survivor holds them all. It showed in 2 of 2 runs. All remain if the owner trims again, which no step of the manual asks for.

## Cause

[The seed carries the leave, but a catch-up does not](full-members-backup-drops-namespace.md), so a later member has nothing that explains its floor. A catch-up now fetches and keeps it. The test is `what_a_catch_up_had_copied_at_any_step_is_on_every_member_or_on_none`.

The join fails too. `Backups::join` in crates/recover/src/plan/merge.rs takes the base's floor but the unfinished copy's `drops`, so it loses the leave that the earlier backup holds.
