# After a move, the former members' nightly job replaces the last good backups

Scripts: `move-lets-empty-backup-replace`
State: open for lack of time

A model that tested [the last fix](repair-lets-empty-backup-replace.md) found it. Every node is backed up, and a namespace then moves to three other nodes. Those lose their disks before their first backup of it, and the nightly job runs before the recovery. None of 20 saved writes was recovered.

The former members replace their files because a move explains the missing entries. Nothing shows them that another backup has those entries.
