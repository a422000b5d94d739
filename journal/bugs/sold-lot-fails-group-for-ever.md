# A lot that has left its app fails its group for ever

Scripts: `sold-lot-fails-group-for-ever`
State: fixed

A model that tested the clients found it, and no release had it. A program of 0.5.0 should run on, or have a step in the changelog.

The house hands a finished lot to its buyer, and trims its listing. Every later run of the group exits 5, since it may not read that lot, and so does a seek. The other lots are still dealt with. Under 0.5.0 the trim removed the lot.

A consumer [reads every namespace in which it has a place](trimmed-catalog-drops-namespaces.md), and nothing dropped a place.

One that is neither listed nor readable has now left the app, as a deleted one has. Its last unread entries are then not reported, as in 0.5.0. A seek also refuses a namespace that the group never read, which it used to accept once the catalog had gaps.

The test is `test_a_lot_that_is_neither_listed_nor_readable_has_left` in `conformance/test_notes.py`, for all three clients.
