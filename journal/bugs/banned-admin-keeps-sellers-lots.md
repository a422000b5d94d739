# An app's owner cannot ban the app's admin from a seller's lot

Scripts: `banned-admin-keeps-sellers-lots`
State: fixed

A model that tested the clients found it. The changelog says that an app's bans reach every listed namespace, and "Ban as the owner". The manual says to repeat a ban until it succeeds.

The house makes a key an admin of its app, and a seller creates a lot there. `app revoke` of that key then exits 5 with "Repeat the command to resume", however often it is repeated. The key goes on bidding in the lot, and lets other keys in. Only each seller can stop it.

The seller's creation copied the app's admins into its lot, and gave the house only the same rank. An admin cannot revoke an admin.

Two cures were weighed, and neither was built. Copying the app's admins only as inviters takes from them the closing of sellers' lots, which 0.5.0 promises. Making the house a co-owner would let it take or delete any seller's lot.

A creation now makes the catalog's owners the lot's overseers, by a new kind of entry, `SetOverseers`. They grant and revoke admins, and can do nothing else that an admin cannot. A log without that entry is judged as before.

Clients of 0.5.0 cannot read a lot that has the entry. The house can now revoke the seller's own admins too. An older lot gets overseers when its seller repeats the creation.

The tests are `the_catalogs_present_owner_outranks_the_apps_admins_in_a_sellers_lot`, `both_policies_agree_on_overseers` and those in `crates/log/tests/log/overseers.rs`. `vectors/apps.json` holds TypeScript to the same answers.
