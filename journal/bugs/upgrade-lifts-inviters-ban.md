# A fix lifted the bans that inviters had made

Scripts: `upgrade-lifts-inviters-ban`
State: fixed

A model that tested the fixes to apps found it, and no release had it. The first cure for [an inviter's ban of an admin](catalog-inviter-bans-apps-admin.md) ignored every revocation by an inviter. So a guest whom a desk had banned under 0.5.0 could bid in later lots.

Such a revocation is now a ban if its signer is also an inviter of the app, and the key has no role there. It is copied wherever no other issuer has granted that key.

The test is `an_inviter_of_the_catalog_and_the_app_bans_its_own_guest_from_later_lots`.
