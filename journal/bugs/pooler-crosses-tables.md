# Behind pgbouncer, one pipe's rows go into another pipe's table

Scripts: `pooler-crosses-tables`
State: fixed

A model that tested groups and their sinks found it. In transaction mode, six entries of a private app went into another app's table, with no error, and their places moved.

Each pipe prepared its statement under the driver's next name, which is the same in every process. A pooled session ran whichever pipe's statement it had under that name.

Every statement is now unnamed, and is sent with its types and values in one message. The server therefore plans it for each batch.

The test is `test_pipe_uses_the_tables_of_0_5_0_with_no_right_to_create_and_no_named_statement` in `examples/settle/test_database.py`. A column's default counts the session's named statements, so it needs no pooler.
