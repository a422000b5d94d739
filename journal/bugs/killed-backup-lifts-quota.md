# A recovery from killed nodes' backups leaves a new app with no quota

Scripts: `killed-backup-lifts-quota`
State: open

A model that tested the fixes to backups found it. docs/limits.md promises that a ticket's limits hold on every member, and outlast a kill.

An app with a ticket for 200 KB creates its first namespace, and the power fails a second later. The stopped nodes are backed up, and recovered onto new disks. The namespace comes back, and all of 3 MB is then saved in it. It showed in 3 of 3 runs. With ten seconds before the power cut, the app is stopped at 190 KB.

## Cause

`JournalTail` in crates/core/src/restore/backup.rs now gives a backup the committed entries that the index lacks, but not those batches' tickets. `begin_backup` takes tickets only from the index's rows. An app for which no node has a ticket has no limit.

From reading, a later ticket that raised or lowered a limit in those seconds is lost too. So is every ticket if the only copy is a node's archive, since `Archive::new` saves none.
