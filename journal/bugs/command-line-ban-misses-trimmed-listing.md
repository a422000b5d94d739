# `app revoke` exited 0 though a trim hid lots from it

Scripts: none
State: fixed

A model that reviewed [the SDKs' fix](app-ban-misses-trimmed-listing.md) found it. The command printed a note and exited 0, while the banned key went on bidding in lots whose listings were gone.

Failing after every trim would have left no way to succeed, and `relisted-lot-keeps-fallen-grants` expects one. So the command line keeps a line in its home for each listing that it makes. A ban goes to those lots too, and exits 5 unless they and the policy's entries account for every trimmed number. A line whose number a recovery gave again does not count.

It costs about 200 bytes in the home for each creation. The tests are `a_ban_succeeds_only_if_it_reaches_every_trimmed_listing` and the random changes in `app.test.ts`.
