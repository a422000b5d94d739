# A node's archive keeps the payloads of a deleted namespace

Scripts: `archive-keeps-deleted-payload`
State: fixed

A model that listed the known faults found it. A recovery omitted a write, which a lost node archived when it returned. The owner deleted the namespace, and 100 s later the payload was still in that node's `archive/`. So it was in a run whose backups were made after the write.

[Erasure](../erasure.md) does not reach archives. By the documents it misses backups and `set-aside` folders too, which the script does not show.

## Fix

A node now looks up each namespace of its archives in its own index, every 10 s (`node/src/archives.rs`). If some are deleted, it copies the archive without them, and replaces it once the copy is durable. An archive is one file for a whole committee, and may be the only copy of other namespaces' writes, so it is never changed in place. That covers the backups and the files of unsettled entries.

It asks the index, and does not wait for an event. So it needs no state, and also finds a deletion that came by catch-up or just before a restart. It rests for ten times as long as a round took, so large archives are erased later and cost little. The copy needs as much free space as the archive takes, above the reserve. Without that the node logs a warning and tries again.

A trim in the new era covers none of the omitted writes, since their numbers were given again. Backups and `set-aside` folders are the operators' own.

The script's deletion now names its era, as every deletion in a recovered namespace must. The other test is `a_deletion_leaves_the_nodes_archives_and_spares_their_other_namespaces`.

## Nodes with no seat

A node with no seat for the namespace never learned of the deletion, and kept its archive. It now asks the committee about each archived namespace that its index lacks, in its own name (`node/src/http/deletions.rs`). It erases one only if a whole policy under a certificate ends with the deletion.

**The cost** is two queries for each such namespace, and each query is a batch. So a node asks about 32 in a round, and its pause between passes doubles from 10 s to an hour. A node with no archive asks nothing. The test is `a_deletion_leaves_the_archives_of_nodes_that_have_no_seat_for_it`.

No design reaches the rest. A backup or an owner's archive is a file that no node knows of, and a retired node is no peer, and need never run again.
