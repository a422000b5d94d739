# One bad byte in the index left a node with no backup

Scripts: none
State: fixed

A model that tested recovery found it. `node backup` passed over a damaged block of namespaces, but every read needs the list of tables and their roots, and a backup also needs the node's own rows. A bad byte there ended the command with no file, so a recovery lost all that only this node held.

Each of those has a CRC-32, which gives away the place and the value of one bad byte. The backup of a stopped node now mends such a byte as it reads, in any block (`store/src/tree/mend.rs`). It changes no file, reports the damage, and exits 1. A running node mends nothing, and its error says to stop it and back it up again.

The tests are `a_bad_byte_in_the_index_is_reported_and_costs_a_stopped_node_no_entry`, and `a_salvage_mends_any_one_byte_and_says_so_and_a_node_mends_none`, which tries every byte with and without the mending.

The cost is that wider damage to a block of 4 KiB passes for one bad byte about once in 4,000 times. The backup could then lack that block's namespaces without counting them, or hold a copy that `verify` and a plan refuse.

So after a mend, the check before a backup looks each key up again. That goes through the table's filter and lists, which lie in other blocks. A key that was never stored fails there, and the backup then [reads the whole journal](bad-sector-in-index-bars-backup.md).
`wide_damage_that_passes_for_one_byte_hides_no_key` makes such damage at every byte of an index. Of 4,617 false mends, 1,551 changed the keys unnoticed before, and 3 do now. It costs a look-up for each row, and only after a mend.
Reading the journal after every mend was the other way. But that backup lacks what the cleaner has moved and the node's unsettled tail, which would then be the price of each true mend too.

Damage that changes only values still passes as often as before, and the command exits 1 for it as for any mend.
