# A survivor's tail ended at 4 MiB, and the roster had none

Scripts: `revocations-outgrow-survivors-tail`
State: fixed

A model found both while it built [the withholding of a survivor's last writes](../withheld-entries.md). What was left out was only archived.

## Past 4 MiB

A tail lands in one batch with its `Resume`, and travels in one message of at most 8 MiB. A leader could have 48 batches of 1 MiB in flight, so a survivor could hold more than that.

| Option | Verdict |
|---|---|
| Land the tail in several batches | A crash between two leaves reused numbers in a log with no `Resume`, which a second plan would take for a conflict. Seeds, catch-up and backups would also need the tail in parts |
| A larger message | It only moves the edge, unless a node takes 96 MiB from any peer |
| Keep at most so much uncommitted in a committee | It caps all its namespaces together |
| **The same for each namespace** | Chosen |

A leader now takes no more of a namespace's writes while 5 MiB of it are uncommitted (`member/lead/tails.rs`), so with the last write a tail is at most 6 MiB. A member learns of a commit no later than with the next batch, so no survivor has more. A long tail gets a batch to itself.

**The cost.** One namespace carries at most 5 MiB for each commit's round trip, which is 150 MB a second at 35 ms, where bulk had 200. The auction's spike is a tenth of that. Leaders of 0.6.0 have no such limit, but nothing is withheld until all nodes have upgraded.

At first revocations and other changes passed that limit, as they pass the one on bulk. A model that tested the fix sent 18 revocations of 16,000 keys, and lost the grant after them. They now wait for a commit too, and then go first.

The tests are `a_recovery_keeps_all_that_a_distant_committee_can_have_in_flight` and the next.

## The roster

A plan chooses its seats by the seed's roster, so a tail that landed with the `Resume` could retire a node that the decree seats. A `Resume` that names what was kept would also end every client of 0.6.0 that reads the roster. Putting the tail in the seed would reuse numbers and tell no reader.

So the stewards repeat it, as they do lasting records, and the plan folds it in before it chooses any seat. An operator's name, a node's listing and its standing go into a `Repeated` record, which counts from version 13 on. An admission is granted again, and a lasting record takes its usual way.
Only signers who still have their right count, and `sign` prints each repeat. The plan names any other record. The entries get new numbers, and the command line of 0.6.0 passes over the repeated listings.

The test is `a_recovery_keeps_the_rosters_last_writes`.

## What is left

- A tail ends before a `Resume`, so writes that followed one within the same round trip are only archived.
- A change of stewards in the tail is repeated only if the planner's home has heard of it. Otherwise the plan names it.
