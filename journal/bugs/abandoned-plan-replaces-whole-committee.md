# A plan that was never applied has a later one replace a whole committee

Scripts: `abandoned-plan-replaces-whole-committee`
State: fixed

A model that tested recoveries found it. The stewards sign a plan for a namespace's three members, which then return and go on, so it is never applied. Later the power fails everywhere, and only the roster's committee loses disks. The new plan replaces the namespace's committee too, though it has all three disks, and the namespace is frozen. No write was lost in two runs.

From reading, a decree that only a steward remembers counts as in force unless its committee has a leader. No committee has one while it waits for the roster after a power cut. If the first plan is not signed, the committee is kept.

The plan errs on the safe side. Had that decree been applied, and its members then lost or put back from images, the nodes would hold the same bytes, and keeping the committee would give numbers twice. Only the stewards know.

| Option | Verdict |
|---|---|
| Drop the decree if a surviving new member lacks it | One unmarked image would then lose writes unasked, where today that takes a majority |
| Drop it if the planner's home never applied it | Whoever has a copy of the plan and its seed can apply it |
| A command that withdraws a plan in the roster | The roster is what is lost here |
| **`plan` stops and asks** | Chosen |

`plan` asks only if the answer decides the fate of a committee that has its majority. The stewards answer with `--applied ERA` or `--never-applied ERA`, and the era's number is not used again either way.

A false denial loses that era's writes, so it has two guards. `apply` leaves a mark in its home before it calls any node, and a home with that mark neither makes nor signs a plan that denies the era. Every signer is also shown the denial. The mark goes again only if the first run stops before any seed is sent.

With the earlier build, the script reports that `plan` asks nothing. The tests are `a_decree_that_no_node_holds_replaces_a_whole_committee_only_on_the_stewards_word` and `a_steward_who_has_applied_a_plan_signs_no_denial_of_that`.
