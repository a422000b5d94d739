# `resume` drops a lost rotation back to an earlier owner, and the revocation behind it

Scripts: `lost-return-to-first-owner`
State: fixed

A model that tested the clients found it. docs/guarantees.md promises that opening a namespace repeats the revocations and changes of owners in any copy that a plan left out.

An owner hands a lot to a desk. The desk's key leaks, so the lot is rotated back and that key is revoked. A first recovery loses both entries, and a second is also given a backup that holds them. `ns resume` opens the lot and exits 0 with no note. The revoked key owns it and writes, and the rightful owner is `not_writer`. A rotation to a new key is repeated.

`repeats` in `crates/log/src/repeats.rs` brings back no owners that the log has ever had, and `sdk/typescript/src/lost.ts` has the same rule. That also counts owners who were replaced before the two histories parted. The desk then stays an owner, so its revocation is passed over too.

Both now count only the owners that the log has had since the first recovery that can have lost the write. The script failed before that and passes now, and `a_lost_return_to_former_owners_is_repeated_once` tests Rust's rule. No test shows TypeScript's. No cost is known.
