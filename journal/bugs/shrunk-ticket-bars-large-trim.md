# An app over its quota could not trim a few large entries

Scripts: `shrunk-ticket-bars-large-trim`
State: fixed

A model that tested the fix of [trims that batches buy](batches-buy-trims-past-ticket.md) found it, before any release had that. With a ticket of 10 MB, a trim of 28 entries of 1 MB was `over_quota`.

A trim counts as small by its entries, and the leader does not know their bytes without a read. Past twice its limit an app now gets one such trim a minute from each leader, which can add 460 KB a day to what it stores. The script is the test.
