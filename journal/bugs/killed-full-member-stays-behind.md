# A full member that was killed is left behind for data that it holds

Scripts: `killed-full-member-stays-behind`
State: open for lack of time

A model that tested [the fix for a full member's catch-up](full-member-stays-behind.md) found it. All three disks were full. A follower was killed within 5 s of the last data, missed a revocation, and returned when the leader no longer had that log. It showed `too_full`, and once another member stopped, nothing could be read, revoked or trimmed. Nothing is lost, and giving the member room cures it.

The cause was read from the code, and not traced. After a kill, the entries past the checkpoint are in the journal but are not known to be committed. So the catch-up fetches them again, and takes them for missed data.

Nothing was tried. Copying them again could fill the disk to its last byte, so the member would have to learn that its own tail is committed.
