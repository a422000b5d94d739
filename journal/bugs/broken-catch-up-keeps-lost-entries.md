# A voter that was catching up when the others were lost kept entries that no restored log had

Scripts: none
State: fixed

The model that fixed [its sibling](lost-backup-replaces-saved-writes.md) saw it in the code, and a simulator script showed it. B was copying entries when A and C lost their disks. Those two were restored from before the entries, and confirmed.
B then counted as caught up, but held the lost entries at the numbers of newly saved ones. The namespace stopped when C did, and B passed the entries on to a newcomer.

## The cause

A catch-up puts entries in the index before the log moves. B's log was therefore a true beginning of the restored one, and nothing contradicted it.

## The fix

A replica records the term and the latest time of what it has copied, in the same update of the index. The record goes once its log has reached that time. If the term leaps first, the entries may be lost ones.

- **If its log is the longest, they are kept.** It leads, and drops its log from memory, so that every member that is behind must copy from it, and gets them too.
- If it leads and nobody copies, it orders nothing and hands over.
- As a follower it is no witness for a voter, and gives a newcomer nothing beyond the leader's list.
- It is discarded once the leap is committed, and all that it has acknowledged is held by every other member, or by a quorum without it. On a busy committee it acknowledges nothing for half a second, so that the slowest can draw level.

The first form did not tell the leader of the discard, and an idle committee never copied to that member again. The random restores found that.

## What is left

The entries are not kept if a backup's log is at least as long as the member's. Their numbers are then given again, and the member drops them. To keep them, every member would have to copy from every other before the first write.

While only a bare majority runs, the member is needed and is not discarded. A namespace that it had copied then takes no write until the third member is back or replaced.

[One combination of backups](copy-reaches-one-of-two.md) still splits the members. Nor is a copy on record if all of it bears the same millisecond as the log's last batch.

## The tests and the cost

The tests are `a_voter_that_was_catching_up_when_the_others_were_lost_keeps_no_lost_entries` and `traps/head_starts.rs`, and the model `Eras` loses a write without the record.
It is a new kind of row, which 0.3.0 cannot read. Such a member copies the whole committee again.
