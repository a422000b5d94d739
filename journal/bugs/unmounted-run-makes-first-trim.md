# A run without its volume can still make a log's first trim

Scripts: `unmounted-run-makes-first-trim`
State: open

It was found while [the usual case](unmounted-run-trims-log-out-of-archive.md) was fixed. If no archiver of 0.7.0 has trimmed the log, a bare mount point looks just like the place of a new archive. A run with `--keep` copies the whole log there, and trims. The same holds once a run without `--keep` has begun an archive under the mount point.

The entries are not gone. Unmount the volume, and copy what lies under the mount point into the archive.

Neither the log nor the folder can tell these cases from a deliberate start. Refusing every new folder with `--keep` would break the manual's own first command. A note in the user's home would miss jobs that run in fresh containers. A trim that names its archive would serve, but is a new field. A mount point that the archiver's user cannot write to prevents it.
