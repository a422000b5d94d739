# A lost revocation is dropped in silence unless its signer still has the right

Scripts: `lost-ban-needs-its-signer`
State: open

A model that tested recovery found it. docs/guarantees.md promises that opening a namespace repeats the revocations in any copy that a plan left out. docs/rights.md has a revocation stand even if its signer's rights fall.

A first recovery loses a ban. The owner then changes its key, or the admin who signed the ban is revoked, or that admin's grant was lost too. A second recovery is also given a backup with the ban. In each case `ns resume` exits 0 with no note, and the banned key's bid is saved.

## Cause

`lacking_revocations` in crates/client/src/lost.rs asks the present policy whether it entitles the signer, and not the policy under which [the revocation](passed-over-copy-loses-revocation.md) was saved. The plan has that history, but does not check it. The command could at least name what it drops, and leave the namespace shut.
