# The nightly job replaces the last good backup with an empty one

Scripts: `empty-backup-replaces-last-copy`
State: fixed

A model that tested recoveries found it. The manual's nightly job is `node backup FILE --replace` and `verify FILE`, and a recovery begins by starting every node, with `--new-disk` if need be. If the job runs before the stewards have the files, each is replaced by a backup of no entries. Both commands exit 0, and none of 20 saved writes was recovered.

`node backup` does not ask whether the node has caught up since it took its disk, nor look at the file that it replaces.

`--replace` now renames the old file if it holds entries that the new one lacks, and that no move explains. To refuse would stop the nightly job for good, and to compare disk IDs would miss an old image. The test is `a_nightly_backup_replaces_the_last_one_unless_the_node_has_lost_its_entries`.
