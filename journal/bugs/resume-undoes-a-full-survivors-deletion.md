# A resume opens a namespace whose deletion a full survivor had carried out

Scripts: `resume-undoes-a-full-survivors-deletion`
State: fixed

A model suspected it from reading, and the simulator showed it. A member that is too full to follow drops a deleted namespace's entries, and keeps the signed deletion only as leave for its floor.
In ordinary running that does no harm, since it catches up before it counts (`a_namespace_stays_deleted_under_a_leader_that_was_too_full_for_the_deletion`).

If it is the only survivor, the recovery loses the deletion, as it does any entry that no survivor's log holds. The payloads stay gone, and the namespace is frozen. But once its owners resume it, it takes writes again, and nothing tells them that they had deleted it.

A first cure was built for the plan and the Rust client, and taken back, since the release left no time to build TypeScript's part.

## Fix

The plan now lists a deletion among the lost revocations, and each client's `resume` [repeats it](../resumption.md) unless a later era has opened the namespace or taken data. The simulator's test is `a_deletion_that_a_full_survivor_has_carried_out_outlasts_a_resume`, which fails without the rule `recover.deletions_are_repeated`. `conformance/test_resuming.py` holds all three clients to it.
