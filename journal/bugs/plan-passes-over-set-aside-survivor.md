# The manual's steps leave out a damaged survivor's sound writes, and say nothing

Scripts: `plan-passes-over-set-aside-survivor`
State: fixed

A model that tested recovery found it. The changelog promises that one bad byte no longer costs a recovery other namespaces, and docs/recovery.md that a plan counts the entries that it may lose.

Two disks of three are lost. The third has a bad byte in an old entry of `ledger`, in the segment that a start replays, so its node does not start. The plan says "start each, on a new disk if need be". The operator does so and then makes the backup, in the order of the manual's steps 1 and 2. That backup holds 0 entries and exits 0, and the plan warns of nothing. The recovery keeps 5 of the 25 saved writes of `orders`, while all 25 are sound in `set-aside-1`. It showed in 2 of 2 runs. All 25 are kept if the node is backed up before it gets its new disk.

## Cause

Only a backup of the stopped folder saves such a survivor, and the manual has every node started first. `backup::save` in crates/node/src/backup.rs does not look for set-aside data, and a node's survey does not name it. docs/storage.md then has the operator delete that folder once the network is healthy.

## Fix

A node lists its set-aside folders in `/v1/seats`, each with the disk and the segment at which its journal ends. A stopped folder's backup records the same, and `recover plan` stops until it has such a backup of each folder, made before or after the new disk. The disk's identity alone would not do, since last month's backup has it too.

The cost is that a forgotten folder stops a plan until it is backed up or moved away. The test is `a_plan_stops_for_data_that_a_new_disk_has_set_aside` in `crates/keelway/tests/operators/backups.rs`.
