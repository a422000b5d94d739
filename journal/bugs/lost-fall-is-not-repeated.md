# The grants that a lost revocation felled stand after `ns resume`

Scripts: `lost-fall-is-not-repeated`
State: fixed

A model that tested recovery found it. docs/guarantees.md promises that opening a namespace repeats the revocations in any copy that a plan left out.

A first recovery loses the revocation of a leaked admin key, and a second is given a backup that holds it. After `ns resume`, a key that the thief granted still writes in two cases.

- The key was already revoked, and the lost entry revoked it again with `--grants fall`.
- The lost entry had `--grants after 20`. The recovery kept 2 entries, so the thief's later grant has a lower number.

## Cause

`lacking_revocations` in crates/client/src/lost.rs takes [a revocation](passed-over-copy-loses-revocation.md) for done once its keys are revoked, whatever became of their grants. It also repeats `FallAfter` with a number of the lost history, signed for the present era.

A revocation is now repeated if it takes more from a key than the log has taken. Its number is lowered to the last entry that the log shares with its era. If that era is lost whole, all the key's grants fall. The test is `test_resuming_repeats_the_changes_of_rights_in_a_copy_that_is_left_out`.
