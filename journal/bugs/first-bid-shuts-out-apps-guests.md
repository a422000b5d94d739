# A lot's first bidder could shut out the app's guests

Scripts: `first-bid-shuts-out-apps-guests`
State: fixed

A model that tested the fixes to apps found it, and no release had it. A bid that looked like a listing made the owner's client take the lot for a catalog, which takes no invitations.

Only a listing by the namespace's own owner or admin now counts. Nothing tells a seller's listing from a bidder's imitation.

The test is `a_writer_neither_makes_a_lot_a_catalog_nor_needs_a_say_in_a_catalogs_policy`.
