# The nightly job replaces the last good backup with an empty one

Scripts: `empty-backup-replaces-last-copy`
State: open for lack of time

A model that tested recoveries found it. The manual's nightly job is `node backup FILE --replace` and `verify FILE`, and a recovery begins by starting every node, with `--new-disk` if need be. If the job runs before the stewards have the files, each is replaced by a backup of no entries. Both commands exit 0, and none of 20 saved writes was recovered.

`node backup` does not ask whether the node has caught up since it took its disk, nor look at the file that it replaces.
