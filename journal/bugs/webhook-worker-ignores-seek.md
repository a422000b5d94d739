# A following worker keeps posting a batch that `--seek` has passed

Scripts: `webhook-worker-ignores-seek`
State: fixed

A model that tested groups and their sinks found it. A webhook answered 500 to one bad bid. After a seek past it, the worker went on posting that batch, and delivered nothing more.

The tries never asked whether the claim still stood. They now do, so a worker that has lost its lease drops its batch too. The ledger ignores a commit under a claim that has ended.

The test is `a_seek_ends_the_tries_of_a_batch_that_the_webhook_cannot_take` in `crates/keelway/tests/cli/groups.rs`.
