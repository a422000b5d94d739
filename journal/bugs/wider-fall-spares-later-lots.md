# A ban that widens an earlier fall spares the thief in later lots

Scripts: `wider-fall-spares-later-lots`
State: open

A model that tested the fixes to apps found it. docs/rooms.md promises that when a ban makes a former owner's grants fall, the holder of a copy is revoked in that namespace.

A leaked owner's key made a thief an inviter of the app. The new owner revoked the old key in the catalog with `--grants after N`, which left that role standing, and created a lot. It then ran `app revoke --grants fall` on the old key, which exited 0. The thief and its friend lost the older lot, and went on bidding in the new one. It showed in 3 of 3 runs, one of them from TypeScript, and not with `--grants stand` in the first revocation. 0.5.0 has it too.

`Rights::is_in_time` in crates/client/src/app/rights.rs takes any grant after `lot.felled_at(issuer)` for a new one. But a creation copies a partial fall first, and then the roles that survived it. So those copies are never seen again.

Also look at two partial falls in a row, and at a creation that is killed after it raced a ban, since `has_raced` is only in its memory.
