# A namespace that is resumed before `apply` ends opens without its lost revocations

Scripts: `resume-outruns-lost-revocations`
State: fixed

A model that tested recovery found it. docs/guarantees.md promises that opening a namespace repeats the revocations in any copy that a plan left out.

`apply` is killed once the new committee has its majority. A write is told `frozen`, with the advice to resume, and the owner does. After the repeat of `apply`, `ns resume` says "unchanged", and the revoked key's bid is saved.

## Cause

If the roster is recovered too, `Run::begin` in crates/recover/src/apply.rs seats its committee before it records [the revocations](passed-over-copy-loses-revocation.md). `read_lost_revocations` in crates/client/src/lost.rs takes a roster that lacks the decree for one with no revocations, and a running client keeps that answer for the whole era.

A resumption now follows the roster up to that decree, which comes after the revocations. Until `apply` has recorded it, the resumption times out and changes nothing. The test is the script.
