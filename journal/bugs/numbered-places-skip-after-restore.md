# A worker whose places are numbers skips entries after a restore of its database

Scripts: `numbered-places-skip-after-restore`
State: fixed

A model that tested the clients found it, and no release had it. Keeping the places in your own database gives exactly once.

A worker stores its places as `NAMESPACE:NUMBER`. It books five bids of a new lot, and claims once more. Its database then goes back to before that lot. The bids never come again, nothing is reported, and the lag is 0. Under 0.5.0 they do. A number that was written into `keelway_places` likewise outlasts the table.

Each claim copies the worker's places into the group's log. The ledger guessed that a place with no root was the group's start, and that one with a root was a copy.

It now keeps the starts apart. Only the group's beginning, a seek, and a start that passes an older trim set one. Snapshots hold them too, so each part has half as many places.

The test is `test_a_copy_of_a_workers_place_is_no_start_and_a_seek_is_one` in `conformance/test_notes.py`, for all three clients.
