# A pipe that waits for a locked table uses up PostgreSQL's connections

Scripts: `locked-table-uses-up-connections`
State: open

A model that tested the fixes to consumers found it. A following worker waits out a fault of its database, and should not shut out the database's other users while it does.

A session held the lock that `create index` takes on `keelway_entries`. With default settings, 16 workers held 96 connections after 67 s, and PostgreSQL refused every other user. One worker with a time-out of 1 s filled a server of 12 connections in 19 s, in 3 of 3 runs. The control passed. Release 0.5.0 passes too: it waits on one connection. No entry is lost, and the connections go once the lock does.

`Database::answer` gives a statement up after `--timeout`, and the worker closes its socket and connects again (`crates/keelway/src/commands/pipe/postgres.rs`). Nothing cancels the statement, and a backend that waits for a lock does not notice that its client has gone. So each try leaves one more backend.

From reading, `alter table`, `vacuum full` and a restore in one transaction do the same, and so does an open transaction that has changed a row of `keelway_places`. A commit that waits for a missing synchronous standby was not tried.
