# A plan that `apply` turned down has a later one replace a whole committee

Scripts: `refused-apply-replaces-whole-committee`
State: fixed

A model that tested the fixes to recovery found it. docs/recovery.md promises that a decree replaces a committee that has lost its majority, and the brief that other namespaces keep working.

The stewards sign a plan for a namespace's three members, which then return. `recover apply` exits 3 before any change: "the plan is out of date, because n6, which it names lost, is back with its data". Later the power fails everywhere, and only the roster's committee loses disks. The new plan also replaces the namespace's committee, which has all its disks. The namespace is frozen, and leaves the members that `ns move` chose. No write is lost. It showed in 2 of 2 runs, and not when `apply` was never run.

`apply` noted the plan as applied before it asked any node, so a later plan counted [the decree](abandoned-plan-replaces-whole-committee.md) as in force. It now writes that note just before its first request that could change a node, and sends none if it cannot. That also covers a plan that lacks signatures. It costs nothing. The test is `questions_leave_no_note_and_no_change_is_sent_without_one`.
