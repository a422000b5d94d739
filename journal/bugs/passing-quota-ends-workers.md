# A moment over the quota ends every following worker of an app

Scripts: `passing-quota-ends-workers`
State: fixed

A model that tested groups and their sinks found it. Another namespace filled the ticket for 12 s, and both idle workers exited at their next renewal.

Every `not_yet` was final. A full quota, a full disk, a rate and a block are now waited out, with a warning for each try. A missing right and a frozen group still end the worker, since somebody must act.

The test is `a_following_worker_sends_the_same_commit_until_the_quota_has_room` in `crates/keelway/tests/cli/groups.rs`.
