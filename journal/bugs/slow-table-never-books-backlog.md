# `pipe` never books a backlog in a slow table

Scripts: `slow-table-never-books-backlog`
State: fixed

A model that tested the clients found it, and no release had it. PostgreSQL gets each entry exactly once, and a worker keeps its lease "however long a batch takes".

A table's trigger takes 4 ms a row, and 5,000 bids wait. A following pipe cancels its statement after 10 s, and tries the same batch again for ever, so it books nothing. 0.5.0 books them all.

[The fix for a silent database](silent-database-hangs-pipe.md) gave every statement `--timeout`. A batch has up to 8 MiB, and is not made smaller after a time-out. A longer `--timeout` cures it, but neither the changelog nor the manual says so.

A worker now tells slow from silent. After each `--timeout` it asks on a second connection whether the server is at work on its statement, which begins with a comment that names the claim. It gives up only if the statement is not there, or waits for a lock, or the question fails. Smaller batches would not have cured a table that is slow for one row, and a growing time-out would have failed a pipe that does not follow.

It costs one short connection for each time-out. A server with `track_activities` off, or a pool of one connection, [cannot answer the question](connection-limit-stops-slow-table.md). The test is `test_pipe_waits_for_a_batch_that_takes_longer_than_its_timeout` in `examples/settle/test_database.py`.
