# A network of three nodes cannot replace a key

Scripts: `three-nodes-cannot-replace-a-key`
State: open

A model that read the journal of 0.6.0 listed it. `node rotate-key` exits 5 for a member of a committee of three, and changes nothing.

The node's seat is dormant until a move has seated the new key. That move's approvals and its joint charter need a majority of the former keys, which is both other members. If one were lost meanwhile, the committee would need a recovery.

With a fourth node, the operator drains the node, replaces its key, and undoes the drain. The command and the manual now say so, and `a_committee_of_three_gets_through_a_change_of_key_by_a_drain` shows it. That copies the data twice.

No cure was built for three nodes. A dormant seat can stand in for a cold start, but it signs nothing. [Renaming a seat in place](../replacing-keys.md#old-and-new-keys-are-one-node) would do, and needs a new kind of charter.
