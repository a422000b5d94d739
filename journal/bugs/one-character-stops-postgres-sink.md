# One character that the database cannot hold stops the booking of every lot

Scripts: `one-character-stops-postgres-sink`
State: fixed

A model that tested groups and their sinks found it. In a LATIN1 database, one euro sign failed the statement of its whole batch, for every worker in turn.

Such a payload now goes into `bytes`. In a database that is not UTF-8, the session asks the server once about each character beyond ASCII that it meets. Putting all such text into `bytes` would be simpler, but would move "café" out of the column where 0.5.0 put it.

The test is `test_text_that_the_database_cannot_hold_is_booked_as_bytes` in `examples/settle/test_database.py`.
