# A worker that gets SIGTERM can leave without committing its finished batch

Scripts: `stop-forgets-finished-batch`
State: fixed

A model that tested groups and their sinks found it. The batch ended and the signal came while a renewal was on its way, and the next worker got the same bids.

The worker's task ended once its channel was closed, though the request that commits was still in it. It now empties the channel first, and `pipe` reports a last commit that fails. Rust's `commit` waits for such a request, and the proxy commits a turn that is done when its worker leaves.

The test is `a_worker_that_is_stopped_during_a_renewal_commits_its_finished_batch` in `crates/keelway/tests/cli/groups.rs`.
