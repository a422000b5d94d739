# The nightly job replaces a sound backup with a damaged one that gives nothing back

Scripts: `damaged-backup-replaces-sound-one`
State: open

A model that tested the operator's tools found it. docs/recovery.md promises that `--replace` renames the old file unless the new one holds or has trimmed all its entries.

The last backup holds 20 writes. A later write gets one bad byte on that node's disk, and after that write the owner trims the first five. The nightly job exits 1 and says to give a plan the earlier backups too, but it has just overwritten the earlier one. A recovery from what is left brings back none of the other 15 writes, and not even the namespace. It showed in 2 of 2 runs, and not without the bad byte. The script passes on 0.5.0, whose backup failed and left the old file alone.

## Cause

`extends` in crates/recover/src/backup/supersede.rs only checks that the new copy has the old root before its first gap. It does not ask whether any command can use that part. `Shortened::claim` in gaps.rs gives no claim for it, since the trim that allows its floor lies past the gap. So `verify` counts no entry of it, and a plan leaves the namespace out.

## Where else to look

With no trim the old file goes too, and `export --backup` refuses any copy that has a gap. So the owner loses the export that the old file gave. A copy that is damaged should supersede nothing.
