# The nightly job replaces a sound backup with a damaged one that gives nothing back

Scripts: `damaged-backup-replaces-sound-one`
State: fixed

A model that tested the operator's tools found it. docs/recovery.md promises that `--replace` renames the old file unless the new one holds or has trimmed all its entries.

The last backup holds 20 writes. A later write gets one bad byte on that node's disk, and after that write the owner trims the first five. The nightly job exits 1 and says to give a plan the earlier backups too, but it has just overwritten the earlier one. A recovery from what is left brings back none of the other 15 writes, and not even the namespace. It showed in 2 of 2 runs, and not without the bad byte. The script passes on 0.5.0, whose backup failed and left the old file alone.

`extends` in `recover/backup/supersede.rs` only checked that the new copy had the old root before its first gap. But no export takes a copy with a gap, and a plan cannot use one whose trim lies past it.

A damaged copy now supersedes nothing. The cost is one kept file a night until the node gets a new disk.

The test is `a_damaged_copy_replaces_no_sound_one_though_the_damage_is_in_a_later_write`.
