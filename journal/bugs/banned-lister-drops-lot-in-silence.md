# A ban of the admin who listed a lot makes readers drop it in silence

Scripts: `banned-lister-drops-lot-in-silence`
State: fixed

A model that tested an app's readers found it, and no release had it. Each entry after a place is given, or its loss is reported. Only a namespace that is deleted, or neither listed nor readable, is passed over.

An admin lists the house's own private lot. The catalog is trimmed, and a group and a cursor go on reading the lot. The house saves more bids and bans that admin. Both readers then exit 0 with no entry and no warning, and the lag is 0. They miss even the bids from before the ban, though their key owns the lot.

An admin's listing stops counting with its ban. `has_left` took `Foreign` in an unlisted namespace for a departure, even if the reader was owed entries of it.

Such a namespace now leaves only if the reader's place follows no entry that it gave, and no listing counted at or after that place. Otherwise it is reported, until its owner lists it or a seek moves the place to its end. That also covers a place of 0.5.0 whose trimmed lot a stranger lists again. Letting an admin's listing count for good was weighed, and dropped: no ban would then stop what a rogue admin had sent to the sink.

Reading showed a second fault. A follow remembered only the size at which it had judged a listing, so it could miss a revocation that took a lower number after a recovery. It now judges again at the `Resume` of a later era. That has only a unit test, `a_listing_is_judged_again_after_a_recovery_that_shortens_the_log`.

The test is `test_a_lot_whose_lister_is_revoked_is_reported_even_once_its_listing_is_trimmed`, for all three clients. It was seen to fail in Rust and Python without the fix.
