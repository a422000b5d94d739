# PostgreSQL keeps the bids of a lot that a recovery lost whole, and nobody is told

Scripts: `table-keeps-lost-lot-unreported`
State: fixed

A model that tested the clients found it. If a recovery passes a group's place, that namespace fails and names where to go on.

After a backup, a lot is created and five bids are booked. The network is restored. `pipe` then exits 0 and no lot lags, though the table has the lost bids and `keelway_places` the lot's place. A lot from before the backup is reported, and so is this one by [a cursor file](app-cursor-misses-lost-namespace.md).

A worker opens an unlisted namespace only if the group's log has a place there, and the recovery took that copy with the listing.

In a group that has been resumed, a worker now checks each such place from an earlier era, and reports it if it has diverged. It reads none of them, since they may be another job's. That costs a look at each for every claim.

The test is `test_a_recovery_hides_no_lost_lot_and_no_later_trim` in `conformance/test_notes.py`, for all three clients.
