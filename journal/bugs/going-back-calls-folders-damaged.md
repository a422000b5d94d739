# Nodes that go back to 0.5.0 start, and then call their sound folders damaged

Scripts: `going-back-calls-folders-damaged`
State: fixed

A model that tested upgrades found it. docs/storage.md promises that a node refuses a folder of a later version and says so. docs/operators.md promises that the changelog says when a node cannot go back, and it does so for every earlier change of format.

A network that has been through a recovery is upgraded, and an owner trims a namespace. The operators put 0.5.0 back. All three nodes start and save writes. At the first write to the trimmed namespace, two of them exit with "the data folder is damaged: malformed bytes: Unexpected variant tag: 3", which stops the whole committee. They advise `--new-disk`, which then finds no damage, and `status` points to a recovery. It showed in 3 of 3 runs, and not without the trim. A network that was never recovered went back and forth four times under load, so a rehearsal does not warn of it.

## Cause

`Order::InEra` in crates/format/src/order.rs is a new stored variant, and so is `Row::Unapplied`. The folder's format number is still that of 0.5.0, and the changelog says only that the protocol has changed.

## Fix

The format is now 5, so 0.5.0 refuses the folder at its start and says why. The changelog says that no node can go back, which is the cost. Only the script tests it, since it needs a build of 0.5.0.
