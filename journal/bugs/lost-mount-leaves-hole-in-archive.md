# An unmounted volume left a hole in an archive

Scripts: `lost-mount-leaves-hole-in-archive`
State: fixed

A model that tested 0.6.0 found it. While the volume was away, a follow made the folders anew under the bare mount point, and its read-back passed there. A later run went on after the last part, so it never saw the hole.

A run now pins its folder's device and inode, and checks them around each request. A folder that is gone or replaced is an outage of the store, after which the run lists the archive afresh. Each run also stores whatever the live log still has of a hole, whatever made it, before it trims.

Checking that the last part is still there would have served buckets too, but parts may be moved away once the log is trimmed past them.

The cost is that parts which are deleted on purpose come back, for as long as the live log has their entries. A run that *starts* while the volume is away is [another bug](unmounted-run-trims-log-out-of-archive.md).

The tests are `a_follow_stores_nothing_while_its_folder_is_away` and `a_run_fills_the_holes_that_the_live_log_can_before_it_trims`. The older test of missing parts demanded that a run with `--keep` fails at a hole. It now demands that only of damaged parts.
