# A bad byte in a guest's first bid hides its inviter's ban from a recovery

Scripts: `bad-bid-hides-inviters-ban`
State: fixed

A model that tested recovery found it. docs/guarantees.md promises that opening a namespace repeats the revocations in any copy that a plan left out.

A guest bids with an invitation, and its inviter revokes it. The last survivor has a bad byte in that bid's payload, and its backup holds the revocation whole. `ns resume` exits 0, and the guest's next bid with the same invitation is saved. With the bad byte one entry earlier, that bid is refused.

## Cause

`rightful` in crates/recover/src/plan/revocations.rs [checks each signer's right](lost-ban-needs-its-signer.md) against the entries that the copy has, as if it had no gap. An inviter may revoke only a key that it has granted, and that grant was the damaged bid. So the plan drops the revocation in silence.

The index still holds the invitation's use, but `whole_entries` in crates/recover/src/backup/gaps.rs leaves it out of the backup. By the code, an admin's ban is dropped likewise if its grant lies in a damaged batch of the journal's tail.

## Fix

A backup now keeps the index's record of each invitation that was used in a gap, as `Record::Uses`. It is not an entry, so no splice can take it for one.

A revocation that its own copy does not bear out is tried again after the seed, which may have the grant from another backup. If that fails too and its signature holds, the plan prints it, and `--json` lists it under `unjudged`. That covers an admin's grant in a damaged batch, and backups of earlier releases. The tests are in `crates/recover/tests/recover/repeats.rs`.
