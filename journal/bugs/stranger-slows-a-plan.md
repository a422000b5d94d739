# A stranger's calls slow `recover plan`

Scripts: none
State: open

A model that listed the known faults found it. The recovery calls that need no signature share a budget of 100 a second at each node, and one large call uses it up for 2 s. A plan takes "busy" for a reason to wait, and never for a lost node, so it is only delayed.

A share for each connection was weighed, but a stranger can open more. The cure is for a plan to sign with a steward's key, as [a notice of stopping](stranger-bars-ok-to-stop.md) now does with an operator's. A call would have to name its key, be checked before the budget, and have a job of its own. That was not built.

`a_strangers_calls_do_not_slow_a_plan` is ignored, and fails.
