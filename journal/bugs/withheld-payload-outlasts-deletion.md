# A payload that had been withheld outlasted its deletion

Scripts: `withheld-payload-outlasts-deletion`
State: fixed

A model that tested this release's fixes found it. A recovery keeps a survivor's tail in rows of the index, and so does a replica that a decree stops. Erasure overwrites only the journal, and a deleted row stays in the index's files until they happen to be merged.

Deleting such a row now also deletes one fixed key. The index merges all its tables while any holds that tombstone. It outlasts a crash and goes with that merge, so no format changed.

Each node rewrites its index once or more after a recovery, in the background, and needs free space for twice its size to do so. The test is `a_deletion_erases_a_write_that_was_withheld`.
