# A restored roster undid new addresses, and stopped a committee that had lost nothing

Scripts: `restored-parent-forks-living-child`
State: fixed

A model that tested restores found it. The members of a namespace's own committee got new addresses after the roster's backups. Once the roster was restored they went on over their open links, and lost each other at their next restarts.

A node that replaced its copy of the roster kept a lost listing only if the new roster had none for that node. It now keeps one whose address differs too, and dials both addresses until the roster gives the node another. A link proves the key at its other end, so the wrong one costs a dial.

The restored nodes never knew the new addresses, and reach those members over the links that the members open. `status` goes by the roster, so it misses them until `node add` is repeated, as the manual says.
Having each node name its own address in its greeting was rejected: a second process under a node's key would then draw dials away from the real one.

`members_find_each_other_at_addresses_that_a_restored_roster_has_lost` uses real processes, and fails without the fix.
