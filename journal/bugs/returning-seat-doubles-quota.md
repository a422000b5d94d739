# A seat that returned to a node was counted again

Scripts: `returning-seat-doubles-quota`
State: fixed

A model that tested the operator's tools drained four nodes in turn. An app with 6 MB was then counted at 12 MB, and stayed `over_quota` even after it had trimmed everything.

A node that lost a seat removed the namespaces and kept their counts. When the seat came back, catch-up counted them again.

The step that forgets a namespace now notes a refund of all that it counted for, as a trim does for its part. `a_seat_that_returns_is_counted_once` fails without that.

It costs a read of each forgotten namespace's policy, on networks with tickets. Counts that are already too high stay so until that disk is replaced.
