# `--arrive` took a half-copied folder of a release before 0.5.0

Scripts: none
State: fixed

A model that listed the known faults found it, by reading. Such a folder has no checksums unless `node depart` was run on it, and an old journal beside an old index is sound in itself. If every member's folder was half copied, saved writes were lost.

The first fix looked at the journal's end, since every release reserves room behind its last record. That caught an interrupted copy. It could not catch a first pass that was whole and a second that never began, which has the same bytes as the folder of a node that stopped earlier.

So `--arrive` now demands `node depart` of every folder that has run, and the look at the journal is deleted. This release's `node depart` works on every earlier release's folder.

The cost is one more step for who moves a folder during an upgrade from 0.4.0 or earlier. A copy whose original is gone is a backup: it rejoins its committees, and if most members have only such copies they need a recovery.
That cost is why the same change was once written and taken back. It is paid now because nothing else removes the loss.

The tests are `a_half_copy_of_an_earlier_releases_folder_does_not_arrive` and `a_copy_of_each_release_waits_unless_it_has_departed_and_then_opens_whole`. The set-up of `arrive-serves-old-copies` now departs first.
