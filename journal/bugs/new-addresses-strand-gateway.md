# A gateway that started first never learned the others' new addresses

Scripts: `new-addresses-strand-gateway`
State: fixed

A model that tested the operator's tools found it. After every node had a new address, a node with no seat that started before the others stayed cut off, and looked healthy.

It asked its `join` nodes for their addresses only until it was ready, and a node with no seat is ready at once. It now asks each until that one has answered: every 2 s for two minutes, and then every 30 s.

`operators/addresses.rs` has the test. A `join` URL that never answers is tried twice a minute for good.
