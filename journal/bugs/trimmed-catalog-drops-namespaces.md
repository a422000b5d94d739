# A trimmed catalog hides namespaces from groups and bans

Scripts: `trimmed-catalog-drops-namespaces`, `app-ban-misses-trimmed-listing`
State: fixed

A model that tested apps found it. After a trim of the catalog, `pipe --app` exits 0 without the new entries of a namespace in which it has a place, and `--lag` says 0. TypeScript's `app.revoke` returns, and the banned key goes on writing there.

From reading, each reads the catalog from `earliest`, and only the `app` commands look at where that is.

A namespace that has a place is now read whether or not it is still listed. The catalog has a place too, its size at the first read, so a trim that may have dropped later listings is reported as any trim past a place is.

A revocation cannot find those namespaces, so it now does what it can and then fails, in every client.
