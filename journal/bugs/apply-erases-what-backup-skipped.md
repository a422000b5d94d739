# A recovery erases sound writes that a damaged survivor's backup and archive leave out

Scripts: `apply-erases-what-backup-skipped`
State: fixed

A model that tested the fixes to recovery found it. docs/recovery.md promises that a backup of a damaged disk saves what it can read, that a plan fills gaps from other backups, and that nodes keep omitted entries in their archives.

The last survivor has one bad byte in the first write of a small namespace. The nightly backup holds that write, and a later one is intact on the disk. `node backup` exits 1 and says that the backup holds all the rest, but it has no entry of that namespace. The plan says that it leaves the copy out. `apply` has the survivor write an archive that lacks it too, and then forget it. Within half a minute the cleaner has zeroed the sound write, and no file holds it. It showed in 2 of 2 runs, and not without the bad byte.

With `--trimmed` the byte is in the IDs that a trim has left of a large namespace. All its entries above the floor go the same way, however many there are. That showed in 2 of 2 runs.

The erasure is new. 0.5.0 does not recover the write either, but its survivor stops and needs `--new-disk`, which sets the data aside. The script passes there.

## Cause

`Backup::go_on` in crates/recover/src/backup/write.rs calls `put_unreadable` if the policy or the remains cannot be read, and that writes no data. A small namespace's policy is read from its entries, so a bad payload counts as a bad policy. `holdings` gives the same placeholder as the backup, so the plan takes the node for heard. `Archive` in crates/core/src/restore/decrees/tasks.rs uses the same `Backup`, and now ends well though it has skipped a namespace. The range is then forgotten.

## Where else to look

An archive with a gap holds the entries after it, but no command reads them: `export --backup` says that a copy with any gap is not usable, even for the entries before the gap. A lost node that returns with damage archives and forgets in the same way, with no plan that names the loss.

**The fix.** A namespace whose policy or remains are damaged is saved with its true root and every entry that can be read. A plan takes what is missing from another backup, and checks the whole against that root. The tests are the two that begin with `so_are` in `plans.rs`.
