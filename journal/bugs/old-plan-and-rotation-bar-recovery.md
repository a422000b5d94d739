# A dropped plan and a later change of stewards barred every recovery

Scripts: `old-plan-and-rotation-bar-recovery`
State: fixed

A model that tested recovery found it. `apply` had the nodes store a remembered, earlier decree first, and they refused it as the work of former stewards.

Nodes are right to refuse it, and need no decree that later ones replace whole. `apply` now goes on past that refusal.

The test is `a_dropped_plan_of_former_stewards_bars_no_recovery`.
