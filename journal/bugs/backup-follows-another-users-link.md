# A backup follows another user's link, and replaces the node's journal

Scripts: `backup-follows-another-users-link`
State: open

A model that tested the fixes to backups found it. docs/security.md promises that another user of a node's host cannot have its files replaced.

The operator's job saves to a sticky folder such as /var/tmp. Another user has left a link of that name, to a segment of the node's journal. `node backup --replace` renames the segment, puts the backup in its place, and exits 0. The node then refuses to start, as damaged. It showed in 2 of 2 runs, and not without the link. The script passes on 0.5.0, so it came with the fix of `backup-replaces-its-link`.

## Cause

`Output::open` in crates/keelway/src/files.rs resolves the path with `durable::target`, which reads each link itself, whoever owns it. The kernel's `fs.protected_symlinks` does not apply to `readlink`, so it would not help. That setting was off where the script ran.

From reading, `export --replace` overwrites such a target outright, `node.key` included. Without `--replace`, a dangling link has any output created wherever the caller may write. `target` could apply the kernel's rule: in a sticky folder that anybody can write, follow only a link of the caller's or of the folder's owner.
