# Restoring the roster stopped a committee that had lost nothing

Scripts: `restored-parent-forks-living-child`
State: fixed

A model that tested the operator's tools found it, in [the fix for a lost roster](gateway-keeps-lost-roster.md). Three nodes joined after the founders' backups, and a namespace's own committee moved to them. Seconds after the founders were restored and confirmed, that committee stopped, with all its members running on their own disks.

A node that replaced its copy of the roster built its address book from the new copy alone. So each member dropped its fellows and itself, and a node that is not in its own book introduces itself to nobody.

A node now keeps the listings that the roster has lost, in rows of their own, and treats them as it does retired nodes: each is a peer for as long as it holds a seat. The restored nodes take such a node on the proof of its seat. `keelway_listed` stays 0, and `status` names the node until `node add` is run again.

The test is `members_that_a_restored_roster_has_lost_go_on_and_can_be_listed_again`, which also restarts the members. The cost is one row for each lost listing.

A model that tested this fix saw that a restored roster also gives nodes their old addresses back, so that they lose each other at their next restarts until `node add` is repeated. That has [its own entry](restored-roster-undoes-new-addresses.md).

Storing the lost nodes as retired was considered. It would have been less code, but a retired node can never be added again, and only some nodes' copies would have said so.
