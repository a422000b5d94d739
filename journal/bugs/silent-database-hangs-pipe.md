# `pipe` waits without limit for a silent PostgreSQL, and keeps its shares

Scripts: `silent-database-hangs-pipe`
State: fixed

A model that tested groups and their sinks found it. With a time-out of 3 s, the worker had booked and said nothing after 40 s, and SIGTERM did not end it.

Only connecting had a time-out. Every statement now has one, after which the worker [connects and joins again](database-restart-ends-all-workers.md). The higher fence shuts out the old statement. It is also cancelled: without that, each try during a long lock left one more session waiting in the server. That also [gave up on slow batches](slow-table-never-books-backlog.md).

The test is `test_pipe_outlasts_a_session_that_ends_or_goes_silent` in `examples/settle/test_database.py`.
