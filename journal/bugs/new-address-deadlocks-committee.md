# A member at a new address never caught up

Scripts: `new-address-deadlocks-committee`

State: fixed

A model that tested the operator's tools found it. A member of the roster's committee came back at a new address while another was dead. The two live ones linked, but the committee stayed down, so the new address could never be listed.

Catch-up and ranges travel on a link's second connection, which only their sender dialled, at the address in its roster. That dial failed and ended the whole link.

If the peer dialled the first connection, a sender whose own dial fails or takes half a second now asks the peer to dial the second too. `a_node_that_cannot_be_dialled_gets_its_ranges` shows it.
It adds one kind of frame between nodes, and a slow dial can leave a link with a spare connection.
