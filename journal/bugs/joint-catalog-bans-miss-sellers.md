# No ban reached a seller's lot if the catalog needed several signatures

Scripts: none
State: fixed

A model that reviewed the fixes to apps found it. A creation made the catalog's owners admins of a seller's lot only if they could sign alone. Otherwise it listed a lot that only the seller could change.

Making each owner an admin would give one stolen key what the threshold denies it. The catalog's admins, whom only the owners together can appoint, now get the role. If neither the catalog nor the app has an admin, a seller's creation is `not_entitled` and lists nothing.

The tests are `a_seller_lists_in_a_joint_catalog_only_once_bans_can_reach_its_lot` and one in `app.test.ts`.
