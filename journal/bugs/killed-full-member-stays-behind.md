# A full member that was killed is left behind for data that it holds

Scripts: `killed-full-member-stays-behind`
State: fixed

A model that tested [the fix for a full member's catch-up](full-member-stays-behind.md) found it. All three disks were full. A follower was killed within 5 s of the last data, missed a revocation, and returned when the leader no longer had that log. It showed `too_full`, and once another member stopped, nothing could be read, revoked or trimmed. Nothing is lost, and giving the member room cures it.

After a kill, the entries past the checkpoint are in the journal but are not known to be committed. So the catch-up fetched them again, and took them for missed data.

A full member now checks the copy as any member does, and looks for each run of it in its own unapplied batches. Where the bytes are the same, the index points to those. It stores only the changes of policy that it lacks, and is left behind only by data that it really has missed. Members with room copy as before.

`a_full_member_that_was_killed_catches_up_on_the_data_in_its_own_journal` fails without the rule, and also demands that no bid is stored twice. `a_full_member_that_was_killed_copies_no_data_that_it_has_missed` guards the other side.

I did not have the member learn that its tail is committed. An offer names only the leader's last position, which says nothing of entries of earlier terms. A commit index in the journal would miss the last batch.

A full member that did miss data now checks the signatures of a few steps before it gives up. One that missed a trim of its own tail is still left behind, since the copy then brings remains and not entries.
