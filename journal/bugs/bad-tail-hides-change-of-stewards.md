# A bad byte in the roster's tail brings a removed steward back

Scripts: `bad-tail-hides-change-of-stewards`
State: fixed

A model that tested recovery found it. docs/guarantees.md promises that the revocations and changes of owners in any copy that a plan left out are repeated.

One of two stewards removes and revokes the other, a second before the power fails. The last survivor has a bad byte in the roster's entry before those, and its backup holds both changes behind the gap. A plan from a new home needs the revoked steward's signature, and that key admits an operator after the recovery. If the power fails seven seconds later, both changes are in force. A home that has heard of the change also brings it back.

## Cause

`lacking` in crates/recover/src/plan/succession.rs takes [lost rotations](last-rotation-bars-recovery.md) from a backup's notes, which `begin_backup` in crates/core/src/restore/backup.rs reads from the index alone. It does not look in [an overhang](no-backup-fills-bad-tail.md).

`rosters_revocations` in crates/recover/src/plan/merge.rs finds the rotation there, but drops it as one that "goes into the seed". The revocation is then skipped, since its key is still an owner.

## Fix

The backup of a damaged journal also notes the committed changes of stewards in its tail. A plan checks them like any other lost rotation. The script fails without that. The cost is one note for each such change. One that is itself damaged is still lost, unless a node or the steward's home has heard of it.
