# One restart of PostgreSQL ends every following worker

Scripts: `database-restart-ends-all-workers`
State: fixed

A model that tested groups and their sinks found it. Both workers exited with "connection closed", the standby as it took over.

`pipe` connected once. After a failure that can pass it now leaves its group, and connects and joins again, by the rule that workers use for their own log. The new claim reads the stored places, since the last statement may have committed. A wrong password or a missing right still ends it. A `pipe` that cannot reach its database now fails only after `--timeout`.

The test is `test_pipe_outlasts_a_session_that_ends_or_goes_silent` in `examples/settle/test_database.py`.
