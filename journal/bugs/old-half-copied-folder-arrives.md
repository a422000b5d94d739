# `--arrive` takes a half-copied folder of a release before 0.5.0

Scripts: none
State: open after a failed attempt

A model that listed the known faults found it, by reading. Such a folder has no checksums unless `node depart` was run on it, and an old journal beside an old index is sound in itself. If every member's folder is half copied, saved writes are lost.

A copy that was interrupted is now refused. The store already missed any table or segment that the index names, so only the journal's end could be lost unnoticed. Every release reserves room behind its last record, so a last segment that ends in a record, or right after one, was cut short or is not the last. A whole folder looks so if its records end within 16 bytes of that room, or after some power cuts, and then needs `node depart`. The test is `an_interrupted_copy_of_an_earlier_releases_journal_does_not_arrive`.

What is left is a first pass that was whole, and a second that never reached the journal or the index. That copy has the same bytes as one of a node that stopped earlier, so no check of it can tell. A last segment that is cut exactly behind its header passes too.

Only demanding `node depart` for every old folder would cure those. That was written, and taken back. It stops the upgrade that 0.5.0 documents, and a copy whose original is gone could then be opened only by a recovery.

The ignored test is `a_half_copy_of_an_earlier_releases_folder_does_not_arrive`.
