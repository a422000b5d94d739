# A backup follows another user's link, and replaces the node's journal

Scripts: `backup-follows-another-users-link`
State: fixed

A model that tested the fixes to backups found it. docs/security.md promises that another user of a node's host cannot have its files replaced.

The operator's job saves to a sticky folder such as /var/tmp. Another user has left a link of that name, to a segment of the node's journal. `node backup --replace` renames the segment, puts the backup in its place, and exits 0. The node then refuses to start, as damaged. It showed in 2 of 2 runs, and not without the link. The script passes on 0.5.0, so it came with the fix of `backup-replaces-its-link`.

`durable::target` read each link itself, whoever owned it, so the kernel's `fs.protected_symlinks` did not apply. Every output and every replaced file went that way, exports and cursors too.

It now applies the kernel's rule, whether or not that is on. In a sticky folder that anybody can write to, it refuses a link that is neither the caller's nor the folder owner's.

The test is `in_a_shared_folder_only_ones_own_link_is_followed`, which shows the bug only when root runs it.
