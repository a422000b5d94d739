# A node can hold a ticket's limit once for each committee

Scripts: none
State: open, since each cure breaks a greater promise

A model that listed the known faults found it. A node lends no room for what a move brings it, or for what is written while it is silent.

Take two committees that share only one node, which is down, and that cannot reach each other. Each has a majority, so each must go on saving an app that is within its ticket on every node that it can see.
Neither can tell whether the other has written nothing or the whole limit. The node that returns must then either store both, or leave one committee a member short for all its apps. A repair poses the same choice.

The only way out is to divide each node's room among its committees beforehand. A node with a thousand seats would then stop an app at a thousandth of its room whenever it is down.
[Three such cures were weighed](../tickets.md#what-a-node-can-still-be-made-to-hold), and none was built. Moves that are not repairs could be declined, but a node counts by app and not by committee, so nobody knows what a move would bring.

`a_node_that_was_away_holds_no_more_than_the_limit` is ignored, and fails. `a_node_that_was_away_holds_one_limit_for_each_committee_and_then_stops_both` shows the bound.
