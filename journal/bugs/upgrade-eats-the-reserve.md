# After an upgrade, the cleaner's copies make nodes with room refuse writes

Scripts: `upgrade-eats-the-reserve`
State: fixed

A model that tested upgrades found it, and no release had it. docs/storage.md has data refused only below the reserve of 512 MiB, and has the cleaner empty old segments "as it has room".

Three nodes of 0.4.0 hold 240 MB, have 560 MiB free, and take writes. After the upgrade their free space falls to 467 MiB, and some small writes get `not_yet: disk_full`. It ends with the copying, and nothing is lost. No write fails with 1,000 MiB free, or in an upgrade to 0.5.0.

`room_bytes` in crates/store/src/cleaner.rs counts the reserve as room, which is right for a walk that frees space. [Emptying old segments](old-deletion-is-never-erased.md) frees none, and all members do it at the same time. From reading, a walk takes up to a quarter of the free space, so it can show with up to about 680 MiB free, once in each walk.

Old segments now have walks of their own, which use only the room above the reserve. A node with less than a segment of such room keeps them until it has more. The test is `old_segments_wait_for_room_above_the_reserve` in `crates/disk/tests/migration/main.rs`.
