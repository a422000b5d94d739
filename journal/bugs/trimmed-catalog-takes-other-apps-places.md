# After a trim or a recovery of its catalog, a reader takes another app's entries

Scripts: `trimmed-catalog-takes-other-apps-places`
State: open

A model that tested the fixes to consumers found it. A reader of an app gets the namespaces that its catalog lists, and a cursor never skips an entry.

Two jobs ran in turn, each for its own app, with one cursor file. That works until a catalog is trimmed or recovered. After a trim that dropped no listing, the first job got the second app's five new bids and moved its place. The second job never got them, and both exited 0. It showed in 3 of 3 runs, and in 1 of 1 after a recovery that lost nothing. The control passed. Release 0.5.0 passes with both triggers.

Once `has_gaps` is set, `Catalog::covers` takes every place that it is given for one of this app's (`crates/client/src/app_reader/catalog.rs`). The flag stays set for good after any trim or recovery, and nothing records which app a place belongs to. The other app's catalog is read as a lot too.

`sdk/typescript/src/app-catalog.ts` has the same rule. Workers in Python and TypeScript that kept two apps' places together showed it too, in one run each, and not under 0.5.0. The settling example's table has no column for the group, and its `places` returns every row.
