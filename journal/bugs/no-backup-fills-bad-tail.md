# One bad byte in a survivor's last seconds loses later writes, though another backup holds that entry

Scripts: `no-backup-fills-bad-tail`
State: fixed

A model that tested recovery found it. docs/guarantees.md promises that a recovery keeps what some survivor knows to be committed, and docs/recovery.md that gaps are filled from other backups.

Two members keep their disks through a power cut. One is 20 writes behind. The other has a bad byte in the write just before those, which the first holds. The recovery keeps 1 of the 21, and its plan passes over no copy. If the power fails eight seconds later, it keeps all.

## Cause

As in [bad-tail-hides-revocation](bad-tail-hides-revocation.md), `Local::read` in crates/recover/src/holdings.rs skips the committed batches behind a missing one. The backup could hold them after a gap, as it does for entries in the index.

## Fix

A backup of a damaged journal now holds those batches after a gap, as an overhang past its claim, and [a splice](trim-behind-gap-costs-whole-copy.md) fills the gap.
If the node knows of a later era than its copy's, the gap may hide a `Resume`. The overhang then counts only as far as a certified head in the journal bears it out.

It costs two new kinds of record, which earlier releases cannot read. Only a damaged disk's backup has them. The tests are in crates/recover/tests/recover/splices.rs.
