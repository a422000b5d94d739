# A bad byte in a journal's tail hides a later revocation, and how much is lost

Scripts: `bad-tail-hides-revocation`
State: fixed

A model that tested recovery found it. docs/recovery.md promises that a backup holds the entries that its node knows to be committed, and counts any others, and that a plan counts those that it may lose.

The last survivor has one bad byte in a bid of its last second. A revocation and six more bids follow it, intact and committed. The backup says that it lacks 1 entry, and lacks 8. The plan names no loss, and after `ns resume` the revoked key writes. If the same entries had reached the index, the plan names the copy and the revocation is repeated.

## Cause

[The salvage](bad-byte-ends-journal-tail.md) finds the later batches, but `Local::read` in crates/recover/src/holdings.rs skips each that does not continue the log. So the backup has a shorter copy that looks sound, and not one with a gap, and only the damaged batch counts as left out.

## Fix

The backup [holds the later batches](no-backup-fills-bad-tail.md). The plan names the copy with its true length, and repeats its revocations. A change whose own bytes are damaged is taken from the index, if it has reached that.
