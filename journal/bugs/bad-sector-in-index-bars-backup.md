# Several bad bytes in one block of the index can leave a node with no backup

Scripts: none
State: fixed

It is what the fix for [one bad byte](bad-byte-in-index-bars-backup.md) has left. If the block is the list of tables, a table's root or holds the node's own rows, `node backup` ends with an error and no file. A recovery then has only other nodes' backups and earlier ones.

Leaving out the damaged table and all newer ones would give an earlier checkpoint. But the cleaner has since moved or erased what that points to, and a recovery may have replaced its namespaces, so the journal's tail could be joined to another history. That was weighed and not built. A second copy of those blocks would be a new format, and would not help a folder that is damaged today.

## Fix

The backup of a stopped node first reads every row of the index. If one fails, it reads the whole journal from its first record (`core/src/restore/unindexed.rs`), and not just the tail. A namespace whose rows can still be read comes from the index as before. Any other comes from the journal's batches. If the list of tables or a root is lost, all do, so no older table is ever mixed with a later history. The command reports the damage and exits 1.

The journal shows which batches were committed, by the same rule as [a damaged tail](bad-byte-ends-journal-tail.md). A journal that has seen a recovery may hold two histories of a namespace. Entries with another stamp under the same numbers replace the earlier ones, and without the index only those count that a certified head bears out. A batch in which another namespace's entries were erased fails its checksum, so its entries need a head too.

## What is left

The journal does not prove what the cleaner has moved to the annex, or the entries below a trim. Such a namespace has a gap, which a plan fills from earlier backups. Without the node's own rows the backup has no decrees or handovers, and a plan takes those from the roster, the nodes and other backups. The entries that come from the journal are held in memory, so a node with more data than memory is backed up in parts, with `--prefix`.

The tests are `wider_damage_to_the_index_leaves_a_backup`, which now demands every entry, `a_journal_without_its_index_fills_in_what_an_earlier_backup_lacks`, and the simulator's `its_journal_gives_a_backup_of_the_latest_history_without_the_index`.

As a wider check, each node of 300 simulated restores was backed up this way after every round, once with its index and once with none. All 6,892 backups verified. Those without an index held 104,522 entries, against 135,030 with it.
