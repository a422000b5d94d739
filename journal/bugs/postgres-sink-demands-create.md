# `pipe` fails for a database user that may not create tables, though they exist

Scripts: `postgres-sink-demands-create`
State: fixed

A model that tested groups and their sinks found it. Since PostgreSQL 15 that is any ordinary user.

`create table if not exists` checks the right before it looks for the table. `pipe` now looks first, which costs three queries for each connection.

The test is `test_pipe_uses_the_tables_of_0_5_0_with_no_right_to_create_and_no_named_statement` in `examples/settle/test_database.py`.
