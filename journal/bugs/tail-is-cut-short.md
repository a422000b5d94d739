# A survivor's tail ends at 4 MiB, and the roster has none

Scripts: none
State: open

A model found both while it built [the withholding of a survivor's last writes](../withheld-entries.md). What is left out is only archived. No fix has been built for either.

## Past 4 MiB

A tail lands in one batch with its `Resume`, and travels in one message. A leader may have 16 batches of 1 MiB in flight, so a survivor can hold more. That takes 64 MB a second to one namespace at a round trip of 64 ms. A script that sent six writes of 1 MiB at once got only one in flight, so large writes alone do not reach it.

| Weighed | What stands in the way |
|---|---|
| Land the tail in several batches | A crash between two leaves reused numbers in a log with no `Resume`. A second plan would take that for a conflict |
| A higher limit | A message has 8 MiB, so it only moves the edge |
| Keep at most 4 MiB uncommitted | It caps every distant committee's rate, for the sake of a recovery |

## The roster

A plan chooses its seats, its lost nodes and its stewards by the seed's roster, and the stewards sign the `Resume` in advance. A tail would land unseen by those choices: it could retire a node that the decree seats, or replace the stewards who signed. A `Resume` that names what was kept would also end every client of 0.6.0 that reads the roster. So the plan repeats what must last, which are changes of keys, withdrawals and raises of the version, and operators repeat the rest.

The tests are `a_tail_keeps_all_the_batches_that_can_be_in_flight` and `a_recovery_keeps_the_rosters_last_write`, which are ignored.
