# A seek to a whole cursor is ignored by a group's first run into PostgreSQL

Scripts: `seek-before-first-booking-is-ignored`
State: fixed

A model that tested the clients found it. A seek moves a group, or is refused if the workers keep their own places.

A new group is moved to a job's cursor. The seek exits 0, and the lag is 1. The first `pipe --to postgres://` then books all six bids. With the cursor's bare number it books one.

The ledger took any place with a root for a copy of the table's, and started at 0. It now [keeps starts apart](numbered-places-skip-after-restore.md), and the same test shows it.
