# `node backup --replace` overwrites an unfinished copy that a plan could use

Scripts: `replace-overwrites-unfinished-copy`
State: fixed

A model that tested recovery found it. docs/recovery.md promises that `--replace` renames the old file, unless the new one holds or has trimmed all its entries.

A member has copied about 900 entries of a trimmed namespace when the other two disks are lost, and it is backed up. Its disk then fails too, and the backup job runs again. That exits 0, and overwrites the last copy of those writes with an empty backup. The recovery keeps none. It showed in 2 of 2 runs. Without the trim, the file is renamed and all remain.

## Cause

An unfinished copy [now holds data](unfinished-copy-loses-its-entries.md), but `outlasts` in crates/recover/src/backup/supersede.rs still counts any copy that is neither usable nor damaged as held. It must also ask `lacks_its_trim`.

`node backup` and `verify` also describe such a file as "0 entries of 0 namespaces, without 1 that the node was still copying", so an operator may discard it.

## Fix

Such a copy now goes only for one that extends it, and the commands say that the file has parts of those namespaces. The test is `an_unfinished_copy_goes_only_for_one_that_extends_it` in `crates/recover/tests/recover/backups.rs`.
