# One operator's record made every recovery of the roster fail

Scripts: `unusable-node-key-bars-recovery`
State: fixed

A model that tested 0.6.0 found it. An operator wrote a change of a node's key whose new key no grant may name. Every plan then held a grant to it, which the roster refused as malformed, and `apply` stopped before it had seeded the other committees.

The plan knew one reason for which the roster refuses a repeat, and there were more. It now folds the roster's policy, judges each repeat by the rules of form and rights that the roster uses, and leaves out what would be refused.

The test is `a_plan_repeats_nothing_that_the_roster_would_refuse`. It costs nothing.
