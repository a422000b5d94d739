# A plan that a later one had dropped could still begin its era

Scripts: none
State: fixed

The network's model found it, once it had the rules by which [a plan drops an earlier decree](abandoned-plan-replaces-whole-committee.md). Plan 2 drops plan 1, and recovers the roster. Plan 1 is recorded in the old roster, and then begins its era. The new roster never hears of it, so it clears old disks of the committee that plan 1 replaced.

`apply` stopped at an earlier decree that its plan lacked, and at a later one only if that replaced the same committee. It now stops at any later decree, unless its era has begun. The cost is one more plan. The tests are `a_plan_that_a_later_one_has_dropped_begins_no_era` and the model's `LaterDecreesEndPlans`, which fail without the rule.

The model does not follow two cases of the fourth limit, in which a majority that was named lost runs on. In one, it answers for the old roster, and no node of plan 1 holds the later decree. In the other, every holder of an applied decree is lost, and that majority's leader makes the next plan drop it. It also takes a steward's home to know whether a plan was tried.

A random walk also found a case of the third limit. Plan 1 is applied after plan 2 has dropped it, and every node that holds it then loses its disk before plan 2 recovers the roster. Nothing is left to stop plan 2, so never apply a plan once a later one is signed.
