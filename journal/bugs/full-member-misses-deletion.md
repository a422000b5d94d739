# A full member that misses a deletion is left behind

Scripts: `full-member-misses-deletion`
State: fixed

A model that tested full disks found it. All three disks are full. A follower is stopped, misses the deletion of a namespace, or a trim past a change of policy that it also missed, and returns when the leader no longer has that log. It lacks no data, yet shows `too_full` and applies nothing more. Once another member stops, nothing can be read, revoked or trimmed. Nothing is lost.

Catch-up stopped a full member at any remains, even those that held only changes of policy. A deletion puts the floor past its own entry, so it comes as remains. [A killed member that missed a trim](killed-full-member-stays-behind.md) meets the same rule.

A full member now stores remains that come in one part and hold only policy entries. Those are the bytes that it would have taken from the log. The test is `so_does_one_that_has_missed_a_deletion_or_a_trim_past_a_change`. One that has missed data, or over a page of changes, still waits for room.
