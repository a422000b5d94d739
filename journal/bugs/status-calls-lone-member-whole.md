# `status` says that no committee lacks a member while all data is on one disk

Scripts: `status-calls-lone-member-whole`
State: fixed

A model that tested the operator's tools found it. `status` counts the committees that lack a member, and docs/operators.md says that a committee's size is fixed for the network's life.

Two nodes of three are named lost, and the plan seats the survivor alone. Writes are then acknowledged from one disk. `status` says "1 of 1 committees have a quorum, and 0 lack a member", with `degraded` 0. It showed in 3 of 3 runs. In one longer run `doctor` passed too, and a second node got no seat in ten seconds of reviews, while the lone member split into nine committees. They grew once a third node came.

`Survey::degraded` in crates/node/src/survey.rs looked only for seated members that were absent.

`status` and the console now also count a committee that has fewer seats than the network's size. A survey does not know what size a namespace asked for, so a committee of its own counts only below three. The test is `a_committee_that_is_recovered_onto_one_node_lacks_members`. It cost nothing. No alert covers this.
