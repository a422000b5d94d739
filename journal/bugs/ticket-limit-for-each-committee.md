# A node can hold a ticket's limit once for each committee

Scripts: none
State: open

A node lends no room for what a move brings it, or for what is written while it is silent. [Three cures were weighed](../tickets.md#what-a-node-can-still-be-made-to-hold), and each stops a repair or a healthy app. None was built.

`a_node_that_was_away_holds_one_limit_for_each_committee_and_then_stops_both` shows the fault and its bound.
