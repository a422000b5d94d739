# A ticket's limits were passed several times over

Scripts: `ticket-limit-overshoots`

State: fixed

A model that tested the operator's tools let an app with a limit of 10 namespaces create 200 on nine nodes, and one node then held 40.
Each leader went by its own node's count. [Members now lend their room](../tickets.md#several-leaders-fill-one-node), which has the options and what is left.

`a_follower_of_two_leaders_comes_to_the_limit_on_namespaces_and_no_further` and its twin for bytes show it.
