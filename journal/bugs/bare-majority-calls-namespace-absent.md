# A bare majority with one damaged member calls a namespace absent

Scripts: none
State: open

A model that read the journal of 0.6.0 found it. One member is away while a namespace is created. The leader's index then loses that namespace, with every checksum sound. The third member stops, and the absent one catches up from the leader alone. The two certify that the namespace does not exist, until [the third returns](voter-copies-a-loss.md).

## Cause

A certified head proves its entries, but nothing proves that a list of namespaces is complete. Only a second voter's list shows a loss.

## What was weighed

No fix has been built.

| Option | What stands in the way |
|---|---|
| Answer `busy` for absence until the copy has had a witness | A creation rests on the same absence, and would have to wait too. A sound majority whose third member is gone for good would then create nothing until that is replaced, after an ordinary fault |
| A certified sum over all the committee's namespaces | It would show the loss to a lone voter. It needs a new item in every batch, and a way to divide the sum at each carve-out |

## Test

`a_bare_majority_with_a_damaged_member_calls_no_namespace_absent` in crates/sim/tests/traps/open.rs fails.
