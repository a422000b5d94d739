# A following `pipe` exits if PostgreSQL comes back before the nodes

Scripts: `database-back-first-ends-follower`
State: fixed

A model that tested the fixes to groups found it. After the database's restart the worker joined again, and joining gave up if no node could be reached, since the URLs might be wrong.

A follow now waits then too, and warns at each try.

The test is `a_following_worker_waits_for_its_first_node` in `crates/keelway/tests/cli/groups.rs`.
