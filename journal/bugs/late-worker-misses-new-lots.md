# A worker without `--follow` ends though lots from before its start are unread

Scripts: `late-worker-misses-new-lots`
State: fixed

Two models that tested groups found it. Two runs of a job overlapped, both exited 0, and half of the lots that were added between their starts were not read.

The first worker read the catalog once, and called its shares done after the second had joined.

A worker that does not follow now reads on in the catalog with each claim. That alone leaves a worker whose shares a newcomer does not change. So `done` now holds only as of the claim under which the reads began, and a worker claims anew when another joins. Each join therefore costs the others a read of their namespaces' heads.

The tests are `test_a_worker_that_came_first_also_reads_what_a_later_one_waits_for` in `conformance/test_workers.py`, for all three clients, and a case in `vectors/groups.json`.
