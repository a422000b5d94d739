# A lot that two apps list stops the second app's PostgreSQL sink

Scripts: `shared-lot-stops-postgres-sink`
State: open

A model that tested the clients found it. PostgreSQL gets each entry exactly once, in a table that is created as needed.

Two apps listed one lot, and each was piped to the same database with the default table. The second pipe exited 1 at each run, with "duplicate key value violates unique constraint", and the bids of its other lot were not booked. It showed in 5 of 5 runs. The control, with no shared lot, booked everything. Nothing is lost, and the message does not name a cure.

The table's key is `(ns, seq)`, but places are kept for each group, and the insert has no rule for a conflict (`crates/keelway/src/commands/pipe/postgres.rs:33`). A fix must not simply pass over conflicts, since a recovery gives numbers again: only an equal row is a repeat.

From reading, any new group over a table that has rows fails in the same way. That includes the same name under a new key, and the new group that the error about a trimmed group's log advises.
