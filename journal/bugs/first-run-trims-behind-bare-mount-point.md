# The very first `archive --keep` trimmed behind a bare mount point

Scripts: `archive-begins-under-missing-volume`, `archive-begins-beside-stray-file`
State: fixed in part

It is what [the folders' tokens](unmounted-run-makes-first-trim.md) left. With no earlier run, the log cannot show that a folder is the wrong one. A first run without its volume stored the log under the mount point and trimmed it, and the volume then hid the only copy.

The host can show it. A volume that is away leaves an empty folder on which nothing is mounted, or no folder at all. With `--keep`, a run now refuses a place that is or lies in such a folder, or whose parent is missing. It makes nothing, so the next run refuses too. Missing folders are made in one rename, so that racing archivers never see an empty parent.

| Weighed | Why not |
|---|---|
| Read `/etc/fstab` | It misses mounts by scripts, units and containers |
| Let the first run trim nothing | The second run, or a follow, would |
| Allow a missing parent below any mount | It was tried, and a tester began an archive in the tmpfs at `/run` |
| Refuse every new folder | It breaks `--to vault --keep` in a working folder |

The cost is that a folder which was made empty for the purpose needs one run without `--keep`. A mount point that holds other files, as after such a run, still passes for the right place.

The test is `nor_does_the_very_first_run`.
