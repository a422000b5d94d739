# After a move, the former members' nightly job replaces the last good backups

Scripts: `move-lets-empty-backup-replace`
State: fixed

A model that tested [the last fix](repair-lets-empty-backup-replace.md) found it. Every node is backed up, and a namespace then moves to three other nodes. Those lose their disks before their first backup of it, and the nightly job runs before the recovery. None of 20 saved writes was recovered.

The former members replace their files because a move explains the missing entries. Nothing shows them that another backup has those entries.

This was the second bug of that excuse, so it is gone. A node that has left a committee now keeps its last backup from before, until its operator deletes it.
