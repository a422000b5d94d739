# A backup from before 0.4.0 that was written back in place passed for the original

Scripts: `old-backup-in-place-forks`, `old-backup-without-token-forks`
State: fixed

A model that tested the operator's tools found it. A lone node of 0.3.0 was backed up, upgraded, and joined by two others. It was put back with `rsync -a --delete --inplace`, revived its committee of one, and gave a number twice.

Data with no mark [counted as a copy](backup-before-first-start-forks.md) only if its latest journal file was born after its last change. A file that is overwritten in place keeps its birth time.

The same question is now put to two files that a later release makes anew, and to which the backup gives an older time than their birth. `admin.token` is replaced at each start, and `index` was a folder in 0.2.0. The inode's time of change would have shown it too, but so does a `chown`, which is a usual part of an upgrade.

A model that tested this fix left `admin.token` out of the backup, and got the fork again. The first start of 0.4.0 now makes `label` anew as well, and that is asked too.

`so_is_one_that_is_written_over_the_upgraded_files` and `so_is_one_that_has_no_token` fail without their fixes, and the script passes with backups of both releases. It costs nothing. A backup that is written in place before the node has ever been upgraded may still pass, since no file need then be new.
