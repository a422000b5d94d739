# An inviter of the catalog banned the app's admin

Scripts: `catalog-inviter-bans-apps-admin`
State: fixed

A model that tested apps found it. A clerk granted the admin a role in the catalog and revoked it there. Every revocation was a ban, and the owner's client signed it again in each lot with its own rank.

Clients now take a revocation for a ban only if its signer outranks the key, in the app and in the lot. Teaching the accept function about roles in the app would have rejected entries that are committed.

An inviter of the catalog alone can no longer ban its own guests from the lots. The test is `a_catalogs_inviter_or_admin_bans_nobody_that_it_does_not_outrank`.
