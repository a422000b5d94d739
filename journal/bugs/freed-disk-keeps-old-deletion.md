# A member that was full at its upgrade keeps old deletions, even once it has room

Scripts: `freed-disk-keeps-old-deletion`
State: fixed

A model that tested upgrades found it. docs/storage.md promises that after an upgrade the cleaner empties old segments "as it has room, which erases what those releases dropped".

A namespace is deleted under 0.4.0. One member has 100 MiB free as it is upgraded, and gets 1,000 MiB after 40 s. Two minutes later it still has the payloads in two segments. The others have erased them, and so does this one if it has room from the start. It shows with no writes, and with one each second throughout. It did not show when the first write after the upgrade came once there was room.

The cause comes from reading. A survey in crates/store/src/cleaner.rs that has no room for an [old segment](old-deletion-is-never-erased.md) reports that no work is left. `clean` in crates/core/src/member/upkeep/mod.rs then waits for a trim, a restart or up to 256 MiB of journal. Freed space does not wake it.

The cleaner now says that it awaits room. The node then measures its disk every 5 s, and wakes the cleaner when there is more. The test is `old_segments_wait_for_room_above_the_reserve` in `crates/disk/tests/migration/main.rs`. Only the script shows the waking.
