# A catalog's former owner stayed an admin of sellers' lots

Scripts: none
State: fixed

A model that reviewed the fixes to apps found it, and no release had it. A seller's creation makes the catalog's owner an admin, and no repeat took that back after a rotation.

Any call by the lot's owner now revokes a former owner that it made an admin during that ownership, unless the key is still an admin of the catalog or the app. `ns resume --app` now also restores the present owners' role.

No node reads a catalog, and only a lot's owner can revoke its admins. So the former owner stays until the seller acts, and the new owner's bans fail there until then.

The tests are `a_sellers_repeat_passes_its_lot_from_the_catalogs_former_owner_to_the_new_one` and one in `app.test.ts`.
