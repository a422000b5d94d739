# An inviter of the catalog banned the app's admin

Scripts: `catalog-inviter-bans-apps-admin`
State: fixed

A model that tested apps found it. A clerk granted the admin a role in the catalog and revoked it there. Every revocation was a ban, and the owner's client signed it again in each lot with its own rank.

Clients now take an inviter's revocation for no ban, and an admin's for none against an admin or a former owner. Teaching the accept function about roles in the app would have rejected entries that are committed.

An inviter of the catalog can no longer ban its own guests from the lots. The test is `a_catalogs_inviter_or_admin_bans_nobody_that_it_does_not_outrank`.
