# A lot that was listed again missed a ban's fall

Scripts: `relisted-lot-keeps-fallen-grants`
State: fixed

A model that tested apps found it. Any revocation of a key in the lot passed for the app's ban, whatever it said of the key's grants.

The [comparison of policies](app-rights-went-by-write-ids.md) now compares how far those grants stand. A catalog's `FallAfter` used to become `Stand`. It now makes the grants fall that are stamped after the catalog's last policy entry up to that number, which errs towards more.

The test is `a_lot_that_is_listed_again_gets_the_fall_that_it_missed`.
