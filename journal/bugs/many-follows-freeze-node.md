# One connection's follows froze a node

Scripts: `many-follows-freeze-node`

State: fixed

A model that tested the connectors found it. With 65,536 follows of one namespace on one connection, a change of leader made the node answer nobody for over 100 s.

For each follow that it asked for again, the gateway looked through all the others on that connection, in one turn of the core. Each live page and each grant also walked all of its namespace's follows.

The gateway now looks once for each connection and namespace. It keeps granted follows in a set of their own, in which a page skips from connection to connection, and their tokens in order of expiry. The pause is now 0.4 s.

`asking_again_for_a_connections_follows_costs_about_as_much_as_opening_them` shows it. It costs up to two more index entries for each follow.
