# A leave that outgrows a message stops every catch-up of its committee

Scripts: `many-retentions-bar-catch-up`, `large-first-policies-bar-catch-up`
State: fixed

A model that tested 0.6.0 found both. docs/guarantees.md promises that a member which was away catches up.

One namespace sets its retention 80,000 times and is trimmed, or twenty trimmed lots each grant 16,384 keys in their first policy. No member of their committee can then pass those gaps, even with all nodes up, and one more fault stops every neighbour. Each showed in 3 of 3 runs.

## Cause

A [leave](../leaves.md) held every setting of a retention, of owners and of recovery keys. An answer was bounded by entries, and only between namespaces. It passed 8 MiB, the link closed, and the catch-up began again. Gathering and checking a leave also took time in the square of its length.

## Fix

A leave holds at most ten settings of the retention, and only the recovery keys that were used and the latest. An answer takes no second leave past 1 MiB, and a longer leave comes in parts of 4 MiB. Until the network is at version 13 only the first part comes, which is enough for a member that hears a second voter.

## Test

crates/sim/tests/traps/leaves.rs has many large first policies, and a leave that is longer than a message, with and without a second voter. `a_few_entries_explain_all_that_a_whole_policy_does` holds short leaves against their whole policies.

## Cost

A catch-up asks once for each MiB of leaves.
