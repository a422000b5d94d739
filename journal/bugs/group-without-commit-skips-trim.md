# A group that has committed nothing passes over a later trim without a word

Scripts: `group-without-commit-skips-trim`
State: fixed

A model that tested groups found it. A new group's sink fails on its first batch. Five bids are then saved, and four trimmed. The next run gives one and exits 0, for one namespace or an app. A worker with a cursor file fails and names the floor.

From reading, a namespace gets a place only when a batch is committed, and until then each run starts at `earliest`.

A worker now stores where it starts in a namespace before it hands over the first batch.
