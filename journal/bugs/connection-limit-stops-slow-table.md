# `pipe` never books a backlog in a slow table if it cannot have a second connection

Scripts: `connection-limit-stops-slow-table`
State: fixed

A model that tested the fixes to the PostgreSQL sink found it, and no release had it. PostgreSQL gets each entry exactly once, and a worker keeps its lease "however long a batch takes". Neither the manual nor the changelog says that a worker needs two connections.

The pipe's role has `connection limit 1`. A trigger takes 4 ms a row, and 5,000 bids wait. A following pipe gives its statement up every 10 s, and books nothing. It says only "no answer came within --timeout". With a limit of 2 it books them all, and so does 0.5.0 with a limit of 1.

`until_stalled` in crates/keelway/src/commands/pipe/postgres.rs takes any failure of its question for silence, and drops the error. But 53300, too many connections, is the answer of a server that lives. [The earlier fix](slow-table-never-books-backlog.md) names this cost for a pool of one connection.

From reading, the same holds for a server at `max_connections`, and for a pooler in session mode whose connections are all taken.

Where the server cannot say that it is at work, a worker now quadruples its patience with each try that it gives up. After an answer its patience is twice what that took, and at least `--timeout`. That costs the work of the tries that were cancelled. Such a try does not count as an outage, so there even a pipe that does not follow waits out a lock, as 0.5.0 did. The tests are `test_pipe_waits_for_a_batch_that_takes_longer_than_its_timeout[off]` and `test_a_pipe_that_does_not_follow_outlasts_a_slow_table_too`.
