# A run without its volume could make a log's first trim

Scripts: `unmounted-run-makes-first-trim`
State: fixed

It was found while [the usual case](unmounted-run-trims-log-out-of-archive.md) was fixed. If no archiver had trimmed the log, a bare mount point looked just like the place of a new archive. A run with `--keep` copied the whole log there, and trimmed. It did the same once a run without `--keep` had begun an archive under the mount point.

A folder now has a random token, and the 16 bytes of each trim's name hold that token and a hash of the folder's path. A first run with `--keep` that has nothing to trim saves a trim that drops nothing. A later run is refused if the log names its path with a token that the folder lacks. No format changed.

| Weighed | Why not |
|---|---|
| Refuse every new folder with `--keep` | It breaks the manual's first command |
| A note in the user's home | It misses jobs that run in fresh containers |
| Only a token | Nothing would tell a deliberate new archive, which now takes another path |

It costs one policy entry for each folder, and a read of the policy at each start. The log cannot show that [the very first run](first-run-trims-behind-bare-mount-point.md) lacks its volume.

The test is `nor_does_one_that_would_make_the_first_trim_or_finds_an_archive_under_the_mount_point`.
