# Rotating an operator's key that was also a steward's barred every recovery

Scripts: `rotated-steward-bars-recovery`
State: fixed

A model that tested 0.6.0 found it. The rotation's third entry revokes the former key, which an owner cannot be. Every plan repeated all three, and `apply` waited for ever for the third.

The plan knew one reason for which the roster refuses a repeat, and there were more. It now folds the roster's policy, judges each repeat by the rules of form and rights that the roster uses, and leaves out what would be refused.

The test is `a_plan_repeats_nothing_that_the_roster_would_refuse`. It costs nothing.
