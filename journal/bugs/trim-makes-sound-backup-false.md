# `export --backup` calls a sound backup false if a trim came just before it

Scripts: `trim-makes-sound-backup-false`
State: fixed

A model that tested the operator's tools found it. docs/recovery.md promises that an owner can export a namespace from a backup, and exit 6 means that a proof or a promise has failed.

A running follower is backed up just after a trim. `verify` passes the file. `export --backup` then exits 6: "its copy is false: the file starts at entry 7, and no trim or retention allows it". The owner gets no entry, and an honest node is accused. It showed for 37 of 40 such backups, and for none of 5 that were made three seconds after the trim. Nodes that had been put back from a copy of a killed folder gave such backups too.

`export` in crates/recover/src/backup/export.rs writes up to the certified head, and leaves out later policy entries. The node has already dropped data for a trim that is past that head, so the export has a gap and lacks the entry that allows it. crates/keelway/src/commands/operate/backup.rs blames the backup for the failed check.

Look also at a deletion or a new retention past the head, and at the archives that a recovery leaves. A namespace that is trimmed all the time meets this in most backups.

**The fix.** If the policy at the certified head does not allow the gap, the command says so and exits 5. No export can hold a trim that no certificate covers. The test is `a_trim_past_the_certified_head_makes_no_false_export`.
