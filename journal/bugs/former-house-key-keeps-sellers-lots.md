# An app's former owner stays an admin of every seller's lot

Scripts: `former-house-key-keeps-sellers-lots`
State: fixed

A model that tested the clients found it, and no release had it. An app's bans reach every listed namespace.

A seller creates a private lot. The house rotates its catalog to a new key, which bans the old one. That exits 5 however often it is repeated, and the old key still reads and writes the lot. Under 0.5.0 it had no right there.

A creation made the catalog's owner an admin. That grant was the seller's, so it outlasted the rotation, and the new key had no right in the lot.

Revoking former owners unasked [did more harm](app-grant-revokes-former-owner.md), and was undone.

The house is now an [overseer](banned-admin-keeps-sellers-lots.md), and an overseer can name its successors. `ns rotate` and `app.rotate` read the listings, rotate, and then do that in each lot. The seller's appointment moves as one grant, so no chain grows, and the new key keeps it when it fells the old key's grants. If the seller revokes a key with a fall, whoever got the oversight through that key loses it, or a house could dodge from key to key.

A rotation now first reads up to 1 MiB of its namespace to learn whether it is a catalog, and then all of a catalog. [Other ways to change owners](takeover-leaves-overseers.md) hand nothing on.

The tests are `the_catalogs_present_owner_outranks_the_apps_admins_in_a_sellers_lot`, `a_former_owner_that_may_read_the_catalog_can_finish_its_rotation` and one in `app.test.ts`.
