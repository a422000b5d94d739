# A leave that outgrows a message stops every catch-up of its committee

Scripts: `many-retentions-bar-catch-up`, `large-first-policies-bar-catch-up`
State: fixed

A model that tested 0.6.0 found both. docs/guarantees.md promises that a member which was away catches up.

One namespace sets its retention 80,000 times and is trimmed, or twenty trimmed lots each grant 16,384 keys in their first policy. No member of their committee can then pass those gaps, even with all nodes up, and one more fault stops every neighbour. Each showed in 3 of 3 runs.

## Cause

A [leave](../leaves.md) held every setting of a retention, of owners and of recovery keys. An answer was bounded by entries, and only between namespaces. It passed 8 MiB, the link closed, and the catch-up began again. Gathering and checking a leave also took time in the square of its length.

## Fix

A leave holds at most ten settings of the retention, and only the recovery keys that were used and the latest. An answer takes no second leave past 1 MiB, and a single leave is cut at 4 MiB.

## Test

`the_leaves_of_many_large_first_policies_take_several_answers` and `a_leave_that_is_longer_than_a_message_stops_no_catch_up` in the simulator. `a_few_entries_explain_all_that_a_whole_policy_does` holds short leaves against their whole policies.

## Cost

A catch-up asks once for each MiB of leaves.
