# Telling a torn tail from damage

After a power cut the last flush may be torn in any way: a later sector can land where an earlier one did not. Cutting at the first bad record is then right.
After a flipped bit in an old record, the same cut drops acknowledged writes in silence. The bytes alone look the same.

## What shows that a flush had finished

Flushes run one at a time, so only the last can be torn. Bad bytes are damage if any of these covers them:

| Witness | How |
|---|---|
| A later flush | Every frame holds the offset at which its flush began. Recovery searches past the bad bytes for a frame whose flush began after them |
| A later segment | Its header says where the one before ends |
| The index | It records the end of the last entries that it points to |
| The restart note | It holds the last flush's range |

A test flips each byte of a small journal in turn. With the note, every flip is reported. Without it, all are but those in the last flush.
A mark written after each flush would not close that gap unless it were synced too, which doubles the syncs. It does not need closing: with no note the node
is gated, exactly as if its disk had been restored.

The note counts as a witness only for its own flush. A copy that was taken just after a crash has a torn tail far below the note, and should start gated, not be refused.

## Stale records

A whole record can lie behind a torn one. If the node cut the tail and wrote on, a new record of the same length would bring the stale one back.
Truncating and syncing first would work. Instead each opening starts a new segment, whose header records the cut, so no offset ever holds two different records.
The same header carries the start ID. The cost is a small file for each restart, which the cleaner removes.

## The note

The design had the note hold the start ID and a flush counter. That is not enough, because a plain restart keeps the start ID. Copy a disk, let the copy
get further than the original, restart the original and let it flush, then put the copy in its place: same start ID, higher counter, and a flush is lost.
So the note names the *opening*, a number drawn at every start, and the counter is just the journal's position. A crash between the new segment
and the new note gates a node needlessly, which is safe.

A second note holds the index's last synced step. fjall cuts its own damaged log without a word, and this turns such a loss into a new start ID.

## What was read may not be durable

After a process crash the last flush can be whole in the page cache and absent from the device. After a failed `fdatasync`, Linux may even hold those pages as clean,
so that a second sync does nothing. Recovery therefore writes the last flush again. With that rule removed (`store.open_flushes_tail`), the property test fails.

Power cuts are tested only on the disk in memory. The real disk is tested with `SIGKILL` and flipped bits.
