# Several bad bytes in one block of the index can leave a node with no backup

Scripts: none
State: open

It is what the fix for [one bad byte](bad-byte-in-index-bars-backup.md) has left. If the block is the list of tables, a table's root or holds the node's own rows, `node backup` ends with an error and no file. A recovery then has only other nodes' backups and earlier ones.

Leaving out the damaged table and all newer ones would give an earlier checkpoint. But the cleaner has since moved or erased what that points to, and a recovery may have replaced its namespaces, so the journal's tail could be joined to another history. That was weighed and not built. The cure is a second copy of those blocks, which is a new format.

`wider_damage_to_the_index_leaves_a_backup` is ignored, and fails.
