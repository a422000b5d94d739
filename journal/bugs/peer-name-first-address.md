# Nodes never got past the first address of a peer's name

Scripts: `peer-name-first-address`
State: fixed

The model that fixed [the clients' dials](dial-leader-livelock.md) noted it, and the script showed it. Each node's name had two addresses, and something else accepted connections at the first. After a restart the committee never formed.

A dial took the first address that accepted a connection, and began at the same one every time. The handshake that failed came later.

A node now keeps, for each peer, the address to start at. It draws another unless the peer proves its key. The search for a twin of the node itself still starts at the first.

The test is `peers_get_past_a_names_first_address`, which has an `/etc/hosts` of its own.
