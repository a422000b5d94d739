# A plan that was never applied had a later one replace a whole committee

Scripts: `abandoned-plan-replaces-whole-committee`
State: fixed

A model that tested recoveries found it. The stewards signed a plan for a namespace's three members, which then returned, so it was never applied. Later the power failed everywhere, and only the roster's committee lost disks. The new plan replaced the namespace's committee too, and froze it. No write was lost.

A decree that only a steward remembers counted as in force unless its committee had a leader, and none has one while it waits for the roster. Had the decree been applied, keeping the committee would give numbers twice.

| Drop the decree | Verdict |
|---|---|
| If one of its members has kept its disk and lacks it | One unmarked image would be enough to reuse numbers |
| If the planner's home never applied it | Whoever has a copy of the plan can apply it |
| If it is withdrawn in the roster | The roster is what is lost here |
| **If the first two both hold** | Chosen |

A home now notes whether it has only signed a plan. Plans that 0.5.0 kept, and those given with `--after`, count as perhaps applied.

That was unsafe where another steward had applied the plan, and nobody passed `--after`: one unmarked image was then enough. With several stewards it now takes most first members of one committee, so only the stated limits remain. The cost is a needless freeze if most of those have lost their disks.

A plan also drops a decree that a living, older roster lacks, since no era begins before the roster holds it. That needs no home's word. The test is `a_plan_that_the_roster_never_recorded_counts_for_nothing_whoever_may_have_tried_it`, which fails without the rule.

With the roster lost too, that guess still failed for a sole steward who signed in one home, applied in another and planned in the first. So the home's note and the rule about disks are gone, and [a plan asks](../earlier-plans.md). The test is `a_plan_that_a_sole_steward_applied_from_another_home_stays_in_force`.
