# `status` says that no committee lacks a member while all data is on one disk

Scripts: `status-calls-lone-member-whole`
State: open

A model that tested the operator's tools found it. `status` counts the committees that lack a member, and docs/operators.md says that a committee's size is fixed for the network's life.

Two nodes of three are named lost, and the plan seats the survivor alone. Writes are then acknowledged from one disk. `status` says "1 of 1 committees have a quorum, and 0 lack a member", with `degraded` 0. It showed in 3 of 3 runs. In one longer run `doctor` passed too, and a second node got no seat in ten seconds of reviews, while the lone member split into nine committees. They grew once a third node came.

`Survey::degraded` in crates/node/src/survey.rs looks only for seated members that are absent, and never compares with the size that the network or the namespace asks for. docs/recovery.md does not say that a plan may seat fewer.

Look also at the console and the alerts, and at a network of five that is recovered onto three.
