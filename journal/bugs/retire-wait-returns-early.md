# `retire --wait` returned while the node still voted

Scripts: `retire-wait-returns-early`
State: fixed

A model that tested the operator's tools found it. The command said "n1 is retired" while n1 still sat on a namespace's own committee, whose copy was slow. Two such retirements, each followed by the documented stop, left that committee with no majority.

The wait ended once the node had left the gateway's address book. That rule had been added for a node that is cut off and never hears that its seats have gone. But a gateway forgets a retired node that sits in no charter which it knows, and an own committee that has never moved is in no roster.

A node that says it votes is now overruled only by a certified charter of that committee, no older than its own, that leaves it out. `status` and `ok-to-stop` also visit every node that another's seats name, whether or not the gateway lists it.

The test is `a_retired_node_is_waited_for_by_a_gateway_that_has_forgotten_it` in `crates/keelway/tests/operators/leaving.rs`. The wait reads the roster four times a second once the gateway has forgotten the node.

One limit is left. `status` cannot see an own committee that has never moved if none of its members is both listed and answering, since nothing else names it.
