# A bidder that a lot has granted can shut out the app's guests

Scripts: `lots-own-bidder-shuts-out-guests`
State: fixed

A model that tested the clients found it, and no release had it. An app's invitation counts in its lots, and [a bidder has no say in that](first-bid-shuts-out-apps-guests.md).

A public lot grants a key `writer`. That key runs `ns create decoy --app LOT` before the app has an inviter. The house's `invite --app` then exits 0 with no note, but its guest cannot bid in that lot. Repeating the lot's creation does not help.

Since [the fix for sellers' catalogs](outer-guest-enters-sellers-catalog.md), `Rights::is_seller` holds for any key that can read and has the lot's own grant of `writer`. So `is_catalog` takes the lot for a catalog, and the sweep sets its `app` to none.

A seller now needs a grant of `reader` too. [Some cases remain](sellers-catalog-takes-app-invitation.md) that no evidence decides. The test is `a_seller_is_a_key_that_a_namespace_itself_lets_write_and_read`.
