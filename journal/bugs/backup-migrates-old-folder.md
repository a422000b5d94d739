# A backup opened a stopped folder as a node does

Scripts: `backup-migrates-old-folder`, `read-only-disk-gives-no-backup`, `backup-keeps-node-from-starting`
State: fixed

Models that tested backups found three results. A folder of 0.2.0 was migrated for good, so its node could not rejoin its network. A read-only file system gave no backup. And a node that was started meanwhile failed on the lock, and used up its unit's five starts.

There was only one way to open a folder. A backup now opens it for reading, under a shared lock. An old index is copied to a temporary folder and migrated there, since even opening it changes it. A start waits while only readers hold the lock, and still fails at once beside another node.

The tests are `the_journal_tail_of_each_release_is_saved_or_counted` and `a_start_waits_for_a_reader_but_no_reader_for_a_node`.
