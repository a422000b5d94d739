# An app's grant revokes a former owner of the catalog for ever

Scripts: `app-grant-revokes-former-owner`
State: fixed

A model that tested the clients found it, and no release had it. An app's grant gives its role in every listed namespace.

A partner leaves a catalog's owners, and the house runs `app grant house partner --role reader`. That prints "lot: saved at 3" and exits 0, but entry 3 revokes the partner, which no later grant can undo.

A hot key hands a lot to a cold key, which makes it an admin there on purpose. It then hands over the catalog too. The next `app grant`, of a third key, revokes the hot key in the lot and does not say so.

The cause is [the fix for former owners](former-house-key-keeps-sellers-lots.md). `Rights::missing` adds `former_overseers` to the bans of every call by a lot's owner. That takes any admin role from the time of the ownership for a creation's copy, and spares only admins of the catalog or the app. The role that was asked for is then left out as barred, and the revocation's number is reported as the grant's.

That guess is deleted, so only a ban revokes a former owner. The test is `a_sellers_repeat_passes_its_lot_from_the_catalogs_former_owner_to_the_new_one`.
