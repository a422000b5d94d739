# An app's bans missed the lots of other creators

Scripts: `blind-creator-opens-lot-to-banned-key`
State: fixed

A model that tested apps found it. A seller who could not read the catalog got an open, listed lot with no bans. And later bans reached a seller's lot only if the house had thought of making itself an admin of the app.

A creation now reads the catalog before it lists anything, and fails if it cannot. It also makes the catalog's owners admins of the new lot. They could have given themselves that role beforehand, so the seller trusts them no further. Refusing such creations would have broken more programs.

Owners who must sign together get no such role, since it would give each a power alone. Their ban still fails in such a lot, with exit 5, unless the app has an admin. The test is `a_sellers_lot_gets_earlier_and_later_bans_or_is_not_listed`.
