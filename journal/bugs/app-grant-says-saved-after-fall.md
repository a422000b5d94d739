# `app grant` said "saved" of a grant that had fallen

Scripts: `app-grant-says-saved-after-fall`
State: fixed

A model that tested rights found it. A desk's grants fell with the admin above it. Made an inviter again, it repeated `app grant`, was told `saved`, and its bidder still could not write.

The write's ID is the hash of the change, so that a repeat adds nothing. That made it a duplicate for ever, whether or not the grant stood.

The first fix, which [a comparison of policies](app-rights-went-by-write-ids.md) has replaced, read the policy after `saved`. If a key no longer has its role from that entry or an earlier one, it grants anew under an ID that names the fallen entry, so that this is safe to repeat too.
A first version asked only whether the key had the role, and so printed the fallen entry's number on the third run.

The test is `an_apps_grant_that_has_fallen_is_made_anew` in `crates/keelway/tests/cli/repeats.rs`. `app grant` now reads each namespace's policy, 64 at a time. That was not timed.

`ns create --public` after `ns set --public=false` also uses a fixed ID, and is left: a repeated creation must not undo a later change.
