# A following standby exits if it takes over while its namespace is down

Scripts: `standby-quits-while-lot-is-down`
State: fixed

A model that tested groups and their sinks found it. A follow reports a failure at its fifth try and means to go on, but a worker of one namespace ended at any report.

It now ends only if the read has. A following worker whose key may not read the namespace any more therefore reports that and keeps trying, as one of an app does.

The test is `a_following_worker_of_one_namespace_outlasts_a_failure_that_can_pass` in `crates/keelway/tests/cli/groups.rs`.
