# A plan that was never applied has a later one replace a whole committee

Scripts: `abandoned-plan-replaces-whole-committee`
State: open for lack of time

A model that tested recoveries found it. The stewards sign a plan for a namespace's three members, which then return and go on, so it is never applied. Later the power fails everywhere, and only the roster's committee loses disks. The new plan replaces the namespace's committee too, though it has all three disks, and the namespace is frozen. No write was lost in two runs.

From reading, a decree that only a steward remembers counts as in force unless its committee has a leader. No committee has one while it waits for the roster after a power cut. If the first plan is not signed, the committee is kept.

The plan errs on the safe side. Had that decree been applied, and its members then lost or put back from images, the nodes would hold the same bytes, and keeping the committee would give numbers twice. Only the stewards know, and they have no command to withdraw a plan.
