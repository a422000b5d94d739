# A plain revocation in a catalog said `saved` and banned nobody

Scripts: `revoke-in-catalog-bans-nobody`
State: fixed

A model that tested 0.6.0 found it. Lots hold copies of the bans, and nothing told a client that the namespace was a catalog.

A catalog now has [a mark](../ordering-sweeps.md#the-catalogs-mark), and every client follows a ban or an owner's withdrawal there with `app sync`. The call fails if that does.

It is tested by `a_plain_change_of_a_catalog_reaches_its_lots_or_fails`, `a_stored_catalog_gets_its_mark_from_a_sweep_and_a_lot_gets_none` and the seeded properties. Every revocation returns one round trip later. Two scripts and six tests took a plain revocation's success for granted in their set-up, and now expect its failure.
