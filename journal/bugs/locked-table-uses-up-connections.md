# Workers use up PostgreSQL's connections while a table is locked

Scripts: `locked-table-uses-up-connections`
State: fixed

A model that tested the fixes to groups found it. Under the lock of a `CREATE INDEX`, 16 workers filled 100 connections in 67 s. No release had this bug.

[Each statement had got a time-out](silent-database-hangs-pipe.md), but the server does not notice a closed socket while it waits for a lock. `pipe` now cancels the statement before it connects again.

The test is `test_pipe_leaves_no_session_waiting_for_a_lock` in `examples/settle/test_database.py`.
