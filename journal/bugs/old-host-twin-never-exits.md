# The folder on a moved node's old host ran as a duplicate for ever

Scripts: `old-host-twin-never-exits`

State: fixed

A model that tested the operator's tools found it. After a node had moved, the service on its old host started again, and the two took each other's links without end. If the old one started first, the real node exited instead.

Each process looked for a duplicate at the address in its own copy of the roster, and both copies were from before the move.

The process that answers such a look now says how late its roster is and where that has the node, and nobody exits on an outdated address. Every connection between nodes starts with the address at which each end has the other.
A process looks there too, and exits if it finds another with its key, a later roster and that address. It also looks again as soon as it is looked for, or its address changes.

Making the second connection work from either end was not enough. The duplicate's links lasted about 300 ms, and it had not read the roster after 75 s.

The two tests in `twins.rs` show both orders. It costs one short frame on each connection. If the moved node starts in the moment before the old process has read the roster, it still exits, and its next start succeeds.
A duplicate does reach the leader before it exits, so the real node may count toward no majority until the committee has taken it back.
