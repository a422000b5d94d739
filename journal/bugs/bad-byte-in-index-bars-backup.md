# One bad byte in the index left a node with no backup

Scripts: none
State: fixed

A model that tested recovery found it. `node backup` passed over a damaged block of namespaces, but every read needs the list of tables and their roots, and a backup also needs the node's own rows. A bad byte there ended the command with no file, so a recovery lost all that only this node held.

Each of those has a CRC-32, which gives away the place and the value of one bad byte. The backup of a stopped node now mends such a byte as it reads, in any block (`store/src/tree/mend.rs`). It changes no file, reports the damage, and exits 1. A running node mends nothing, and its error says to stop it and back it up again.

The tests are `a_bad_byte_in_the_index_is_reported_and_costs_a_stopped_node_no_entry`, and `a_salvage_mends_any_one_byte_and_says_so_and_a_node_mends_none`, which tries every byte with and without the mending.

The cost is that wider damage to a block of 4 KiB passes for one bad byte about once in 4,000 times. The backup may then lack that block's namespaces without counting them, or hold a copy that `verify` and a plan refuse. [Wider damage](bad-sector-in-index-bars-backup.md) can still leave no backup.
