# An admin's listing did more than that admin could

Scripts: `app-ban-makes-admin-of-vault`, `revoked-admin-draws-bans-into-vault`
State: fixed

A model that tested the fixes to apps found it in two forms, which no release had. An admin of the owner's payroll listed it by hand. The owner's ban of that very admin then made its friend an admin there. And a revoked admin's listing drew all the catalog's bans into the payroll.

The owner's client copied the app's rights with its own rank. It now acts with no higher rank than the listing's signer has. A former admin has none, so its listing lets in only the ban that the caller names.

The test is `an_admins_listing_does_no_more_than_that_admin_could`.
