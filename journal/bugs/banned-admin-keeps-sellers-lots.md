# An app's owner cannot ban the app's admin from a seller's lot

Scripts: `banned-admin-keeps-sellers-lots`
State: open

A model that tested the clients found it. The changelog says that an app's bans reach every listed namespace, and "Ban as the owner". The manual says to repeat a ban until it succeeds.

The house makes a key an admin of its app, and a seller creates a lot there. `app revoke` of that key then exits 5 with "Repeat the command to resume", however often it is repeated. The key goes on bidding in the lot, and lets other keys in. Only each seller can stop it.

The seller's creation copies the app's admins into its lot, and `Rights::oversight` in `crates/client/src/app/rights.rs` gives the house only the same rank. An admin cannot revoke an admin.

Two cures were weighed, and neither was built. Copying the app's admins only as inviters takes from them the closing of sellers' lots, which 0.5.0 promises. Making the house a co-owner would let it take or delete any seller's lot. The cure is a rank between admin and owner, which is a new kind of entry. Until then the ban fails, and says that the lot's owner must repeat it.
