# A worker whose places are numbers skips entries after a restore of its database

Scripts: `numbered-places-skip-after-restore`
State: open

A model that tested the clients found it, and no release had it. Keeping the places in your own database gives exactly once.

A worker stores its places as `NAMESPACE:NUMBER`. It books five bids of a new lot, and claims once more. Its database then goes back to before that lot. The bids never come again, nothing is reported, and the lag is 0. Under 0.5.0 they do. A number that was written into `keelway_places` likewise outlasts the table.

Each claim copies the worker's places into the group's log. `Ledger::with_own` takes any copy with no root for the group's start, and uses it where the database has no place. The manual advises whole cursors, which are not affected.
