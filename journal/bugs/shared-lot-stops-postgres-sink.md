# A lot that two apps list stops the second app's PostgreSQL sink

Scripts: `shared-lot-stops-postgres-sink`
State: fixed

A model that tested the clients found it. Both apps were piped to the default table. The second pipe exited at each run with "duplicate key", and booked none of its other lots. Any new group over a table with rows failed so.

The table's key is `(ns, seq)`, but places are kept for each group, and the insert had no rule for a conflict.

After its first conflict a session passes over rows that are equal. A row that differs still fails, and the message says what to do, since a recovery gives numbers again. Only such sessions pay for the comparison, or need the right to read the table.

The test is `test_groups_share_a_table_if_their_rows_are_equal` in `examples/settle/test_database.py`.
