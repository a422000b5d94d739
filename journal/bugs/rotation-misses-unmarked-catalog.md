# A rotation takes a catalog with no sign of one for a plain namespace

Scripts: none
State: fixed, since [an app holds only what its owner lists](../owners-of-an-app.md). The rest of this page describes `09b51ef6`.

A model that fixed [rotations](rotation-skips-trimmed-lots.md) found it. `ns rotate` then exits 0, and the former key still oversees sellers' lots.

Sellers cannot mark a catalog's policy. The command knows one by an `app grant`, by a listing in its first 1 MiB or in the home, or by a key with a seller's roles while only owners' and admins' data is kept. A catalog whose listings are all trimmed can lack each of those.

Failing for every namespace that keeps no data was tried, and failed the rotation of a plain lot in `inviter-locks-out-owner`. Any `app grant` avoids it, and so does `app.rotate` in Rust and TypeScript, which takes its namespace for a catalog.

A catalog that keeps only a seller's other data looks just like a lot whose first bids are trimmed. Counting its owners' notices as no such data has a cost: a trimmed feed that only its owners have written exits 5 too, if some key may write and read it.

The ignored test is `a_rotation_knows_a_catalog_that_keeps_only_a_sellers_other_data`.
