# A plan replaces a committee whose newcomers are only down, and names neither

Scripts: `plan-ignores-silent-newcomers`
State: fixed

A model that tested recovery found it. docs/recovery.md promises that a plan stops at silent nodes, until they are started or named lost.

Two newcomers crash just as a move to them begins. No disk is lost. A plan with no `--lost` exits 0, replaces the committee, and mentions neither node. `apply` succeeds, and the namespace is frozen. Starting the two would have been enough. It showed in 2 of 2 runs. If they crash three seconds later, the plan says "no answer from n4, n5". 0.5.0 makes no plan either.

## Cause

`Inquest::harmed` in crates/recover/src/plan/inquest.rs [now counts an uncertified move](plan-misses-uncertified-move.md), and takes a silent incoming member for one with no data. But `plan` awaits only `decree::ever_seated`, which reads certified charters. It now also awaits each replaced committee's `Seat::incoming`. The test is `a_committee_is_lost_with_most_incoming_members_of_a_move_that_it_never_certified`.
