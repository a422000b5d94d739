# A catalog's writer sends the owner's private namespace to the app's sink

Scripts: `catalog-writer-pipes-private-namespace`
State: fixed

A model that worked on apps' rights found it. A seller lists a private namespace of the owner's, in which it has no right. The owner's `read --app` and `pipe --app` then give its entries, so whoever sees the sink sees them.

A sweep counts a listing only if its signer [is or was an owner or admin there](catalog-writer-captures-private-namespace.md). Readers and groups took every listing.

Readers, groups and the lag now read the namespace's policy before its entries. A listing counts if it would for a sweep, or if its signer may read the namespace anyway, which keeps public feeds and clerks' listings working. Any other is reported like a private namespace, so no honest lot is skipped in silence. Unless an owner listed it, a follow judges again at each entry that can take a right away.

Giving a namespace no place until it is judged was weighed, and dropped. A lot that is not yet created or readable cannot be judged, and without a place a trim of the catalog would hide it. A stored verdict fails likewise. So a consumer stores a note of each lister and time, before the place, and judges from those whenever it can.

It costs a read of the policy of each namespace that the reader's own key has not listed, at each start. On a loaded host, such a read of 20,000 lots took 10.7 and 11.3 s, against 8.2 and 8.9 s. A group's log holds one more line for each namespace. A place that was stored before this, and whose listing is already trimmed, has no note and is still read.

The tests are in `conformance/test_listers.py`, for all three clients.
