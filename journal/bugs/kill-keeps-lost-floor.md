# A member that was killed as it forgot a namespace kept a lost history's floor

Scripts: none
State: fixed

A model that read the restore code suspected it, and a simulator script showed it. B was put back from a backup of a lost history, in which a retention had dropped entries. It discarded its replica, and was killed just after it had forgotten the namespace.
It then copied the restored history, which had no retention. As the leader, it told readers that saved entries were trimmed.

The namespace left the index in one step, and its retention and floor in the next update. A checkpoint could fall between the two. The next start forgot only the namespaces that it found, so the rows stayed for good.

Those rows now leave the index in the same step as their namespace. The test is `a_member_that_is_killed_as_it_forgets_keeps_no_lost_floor`. Forgetting a namespace deletes four more keys.
