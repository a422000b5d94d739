# A resume opens a namespace whose deletion a full survivor had carried out

Scripts: `resume-undoes-a-full-survivors-deletion`
State: open

A model suspected it from reading, and the simulator showed it. A member that is too full to follow drops a deleted namespace's entries, and keeps the signed deletion only as leave for its floor.
In ordinary running that does no harm, since it catches up before it counts (`a_namespace_stays_deleted_under_a_leader_that_was_too_full_for_the_deletion`).

If it is the only survivor, the recovery loses the deletion, as it does any entry that no survivor's log holds. The payloads stay gone, and the namespace is frozen. But once its owners resume it, it takes writes again, and nothing tells them that they had deleted it.

The cure is for the plan to list a deletion in a leave among the lost revocations, and for each client's `resume` to repeat it. It must lapse once a later era has opened the namespace or taken data, or it would drop writes that it never covered.
That was built for the plan and the Rust client, and the script's cases for the command line then passed. It was taken back, since the release left no time to build TypeScript's part and to test a `resume` that deletes. Until then, owners must repeat a lost deletion themselves, as the manual says.

`a_deletion_that_a_full_survivor_has_carried_out_outlasts_a_resume` is ignored, and fails.
