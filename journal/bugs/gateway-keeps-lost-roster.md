# After a restore, a node kept a roster that the network had lost

Scripts: `gateway-keeps-lost-roster`
State: fixed

A model that tested the operator's tools found it. The roster's committee was restored from backups, and a gateway with no seat kept its data. It went on listing two nodes that the roster had lost, and never learned of three that took their numbers. Once the seats had moved to those, it answered 503.

A node kept its copy by size alone, and read on from the next number.

It now stores the root too, and resumes from a cursor. Neighbours tell each other their size and root, and a node reads when one's copy is shorter than its own, or differs. If the roster itself is shorter or different, the node reads it whole and replaces its copy in one update. The old copy serves until then.

The tests are `a_node_drops_the_entries_that_a_restored_roster_has_lost` and its neighbour. They passed without the fix at first, because a kill took the lost entries from the node's index too, so they now stop it with SIGTERM.
The cost is one row, a small message in each review, and a read when a neighbour is behind. A copy that 0.3.0 stored has no root until the roster next grows.

The first form read each time that a neighbour named a shorter copy. About one seed in 150 then failed, since an idle network kept flushing. A node now reads once for each size that a neighbour names.
