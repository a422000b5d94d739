# A hub carries all of its visitor's namespaces

Scripts: none
State: open

A model that designed [steering](../steering.md) noted it. A client that moves to a hub for one busy committee sends all its requests there, so the hub's operator sees payloads of committees in which it has no seat.

A client moves only to one of its user's own URLs, or to a node that it would also fail over to. So the hub is no party that could not have had the connection anyway, but it gets it with no fault. `stay` and `--node` prevent both.

The cure is to send each request by its committee, over two connections that are both in use. A client has one link, whose time-outs, ordered writers and view of the heads all assume one node. Staying at home as soon as a second committee is used is simpler, but a bidder that also reads its app's catalog would then never move. Neither has been built.

The ignored test is `a_client_that_moves_for_one_committee_keeps_its_other_writes_at_home`.
