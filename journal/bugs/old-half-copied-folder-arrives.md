# `--arrive` takes a half-copied folder of a release before 0.5.0

Scripts: none
State: open after a failed attempt

A model that listed the known faults found it, by reading. Such a folder has no checksums unless `node depart` was run on it, and an old journal beside an old index is sound in itself. If every member's folder is half copied, saved writes are lost.

Demanding `node depart` for old folders too was written, and taken back. It stops the upgrade that 0.5.0 documents and `arrive-serves-old-copies` follows, and a copy whose original is gone could then be opened only by a recovery. A mark of 0.4.0 names its last segment, which would expose some half copies, but not one whose last segment only grew.

The ignored test is `a_half_copy_of_an_earlier_releases_folder_does_not_arrive`.
