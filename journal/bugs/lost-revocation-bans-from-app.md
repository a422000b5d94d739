# An inviter's lost revocation in a catalog was repeated as a ban from the whole app

Scripts: none
State: fixed

A model found it while it fixed [the same for a leave](lost-leave-counts-for-app.md). A revocation in a catalog bans a key from the app only if its signer outranks that key there. `resume` repeats a lost one as the owner, so an inviter's revocation of its guest, or an admin's of one of the app's admins, became a ban for ever.
The reverse could happen too. An owner's lost ban was not repeated at all if an inviter had already revoked that key.

A revocation has no spare field, and a new kind would end the readers of 0.6.0. So the repeat lists one more key, which nobody holds and which names the first signer's rank (`log/revokers.rs`). Clients give the repeat that rank, and repeat a revocation again if its signer outranks the earlier ones. Other namespaces get no mark.

Clients of 0.6.0 still count such a repeat as a ban. A signer whose own grant was lost passes for an admin, so that no ban is lost with it.

The test is `test_a_lost_revocation_in_a_catalog_counts_for_its_app_only_as_it_did`, in each language.
