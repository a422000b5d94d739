# Former members that were restored in place did not know that they were copies

Scripts: `restore-in-place-forks`
State: fixed

A model that checked a record of clients' requests found it. Three members were backed up from a snapshot, drained, and stopped at once. Their files were later put back into the same folders, and they revived their committee and gave a number twice.

A restore in place keeps birth times, so it shows only if the file `origin` has been made afresh since the backup. A node looked for a change of members every 5 s, and these stopped between two looks.

The journal's thread now renews the mark after each flush that holds a change of members, before the core hears that the flush has ended. So no node acknowledges a change while it has the mark of an earlier backup, however it is stopped.

The test is `a_node_that_stops_as_soon_as_it_is_drained_has_a_mark_that_no_backup_holds`. Such a flush costs two more syncs.
