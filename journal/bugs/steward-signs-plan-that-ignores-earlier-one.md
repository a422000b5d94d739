# A steward signed a plan that left out one which it had applied

Scripts: none
State: fixed

A model that read the journal of 0.6.0 found it. One steward applied a plan, and another planned again with a false `--never-applied`, or knew nothing of that plan. The first steward's home could have told, but `sign` compared only eras. The new era could then give saved numbers again.

A plan's file now lists the earlier eras that it drops with no proof, and says whether its planner named each. `sign` refuses it if this home has seen such an era begin, or has signed a plan that the planner never named. A plan that drops nothing has the same bytes as before.

The test is `a_steward_signs_no_plan_that_leaves_out_one_which_its_home_has_signed_or_applied`.

A false answer still passes if no signer's home has seen that era begin. [A false vouch](false-vouches-revive-moved-committee.md) and `--give-up` are overrides, which nothing can check.
