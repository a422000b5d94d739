# A lost revocation is dropped in silence unless its signer still has the right

Scripts: `lost-ban-needs-its-signer`
State: fixed

A model that tested recovery found it. docs/guarantees.md promises that opening a namespace repeats the revocations in any copy that a plan left out. docs/rights.md has a revocation stand even if its signer's rights fall.

A first recovery loses a ban. The owner then changes its key, or the admin who signed the ban is revoked, or that admin's grant was lost too. A second recovery is also given a backup with the ban. In each case `ns resume` exits 0 with no note, and the banned key's bid is saved.

## Cause

`lacking_revocations` in crates/client/src/lost.rs asks the present policy whether it entitles the signer, and not the policy under which [the revocation](passed-over-copy-loses-revocation.md) was saved.

The plan now checks each signature and right against the copy that holds the revocation, and clients repeat whatever the stewards have recorded. That copy's certificates are not checked. So a backup's maker who holds a former admin's key could have a key revoked. The test is `test_resuming_repeats_the_changes_of_rights_in_a_copy_that_is_left_out`. `a_backup_cannot_invent_a_revocation` tests the plan's check.
