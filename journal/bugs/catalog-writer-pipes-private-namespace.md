# A catalog's writer sends the owner's private namespace to the app's sink

Scripts: `catalog-writer-pipes-private-namespace`
State: open

A model that worked on apps' rights found it. A seller lists a private namespace of the owner's, in which it has no right. The owner's `read --app` and `pipe --app` then give its entries, so whoever sees the sink sees them.

A sweep counts a listing only if its signer [is or was an owner or admin there](catalog-writer-captures-private-namespace.md). Readers and groups take every listing.

No fix has been tried. Their catalogs could keep each listing's signer, and apply the sweep's rule before they read a private namespace that another key has listed. That costs a read of its policy. The namespace must get no place or note before that, or a trim of the listing would let it in.
