# The backup after a recovery has no heads, and replaces the only file that gave exports

Scripts: `headless-backup-replaces-exportable-one`
State: fixed

A model that tested backups found it. docs/recovery.md promises that an owner can export from a backup with no decree, and ends a recovery with "take fresh backups".

A network with 20,000 namespaces is recovered whole, and the nightly job runs at once. It exits 0, and overwrites the old file. `export --backup` had worked for all of 20 namespaces, and now works for none. It showed in 2 of 2 runs, and not when the job ran 30 s later. A recovery can still use the new file.

## Cause

A seed holds no certified heads, and the new committee needs some seconds to state them all. `extends` in crates/recover/src/backup/supersede.rs compares only entries, so a copy with no head supersedes one that has a head.

## Fix

`outlasts` keeps the old file if any of its heads reaches further than the new one's. That costs one kept file after such a recovery. The test is `a_backup_goes_only_if_the_next_exports_as_much` in `crates/recover/tests/recover/backups.rs`.
