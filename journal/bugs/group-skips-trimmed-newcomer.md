# A group passes over the trimmed entries of a later namespace without a word

Scripts: `group-skips-trimmed-newcomer`
State: fixed

A model that tested groups found it. Between two runs of a group, a namespace is created, gets five bids and is trimmed. The second run gives one bid and exits 0. With a place in that namespace it fails and names the floor.

From reading, a namespace with no place starts at `earliest`, whether it was listed before the reader began or after.

A reader could not tell a namespace that was there before it from a later one. The catalog's place now says so, and a later one is read from entry 1. A group stores that place with a `begin` record: a `seek` would have dropped the workers that start together, and so repeated their batches.
