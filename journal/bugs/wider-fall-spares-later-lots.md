# A ban that widens an earlier fall spares the thief in later lots

Scripts: `wider-fall-spares-later-lots`
State: fixed

A model that tested the fixes to apps found it. docs/rooms.md promises that when a ban makes a former owner's grants fall, the holder of a copy is revoked in that namespace.

A leaked owner's key made a thief an inviter of the app. The new owner revoked the old key in the catalog with `--grants after N`, which left that role standing, and created a lot. It then ran `app revoke --grants fall` on the old key, which exited 0. The thief and its friend lost the older lot, and went on bidding in the new one. It showed in 3 of 3 runs, one of them from TypeScript, and not with `--grants stand` in the first revocation. 0.5.0 has it too.

`Rights::is_in_time` took any grant after the lot's first fall of the issuer for a new one. But a creation copies a partial fall first, and then the roles that survived it. So those copies were never seen again.

Now, if the catalog has an earlier fall that spared the role, a lot's fall marks later grants as new only if it is stamped after the ban that felled the role. That holds in Rust and TypeScript, and also for two partial falls in a row. The extent of the lot's fall cannot tell the two apart, since a later lot has either as a whole fall.

The tests are `a_wider_fall_ends_the_copies_that_the_first_spared_and_no_new_grant` and TypeScript's "a wider fall ends the copies that the first spared". Both fail without the fix.

The cost is that a widened fall compares two committees' clocks. If a lot's clock is ahead by more than the time from its copy of the first fall to the wider ban, the copied role stays. If it is behind, a new grant of the same role to the same key, within ten minutes of the ban, can be taken for a copy and revoked.
