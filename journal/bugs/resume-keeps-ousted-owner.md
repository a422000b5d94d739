# A resumption keeps an owner whom a left-out copy rotated out and revoked

Scripts: `resume-keeps-ousted-owner`
State: fixed

A model that tested recovery found it. docs/guarantees.md promises that opening a namespace repeats the revocations and changes of owners in any copy that a plan left out.

An owner takes on a partner, and later rotates it out and revokes it. A first recovery loses those two entries, and a second is also given a backup that holds them. After the first owner's `ns resume`, the partner's bid is saved. If a third key took the partner's place, the bid is refused as `revoked`.

## Cause

`repeats` in crates/log/src/repeats.rs drops a [lost change](passed-over-copy-loses-revocation.md) to any set of owners that the log has ever had, even one that it had only before that change. The partner thus stays an owner, and the function skips the revocation of a present owner. `repeats` in sdk/typescript/src/lost.ts has the same rule, and was not run.

It has [the same fix and cost](lost-return-to-first-owner.md) as a lost return to the first owner. The script failed before that and passes now.
