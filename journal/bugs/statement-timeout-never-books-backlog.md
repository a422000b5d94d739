# A statement's time-out had the same large batch repeated for ever

Scripts: `statement-timeout-never-books-backlog`
State: fixed

A model that tested 0.6.0 found it. With a `statement_timeout` of 3 s and a trigger that took 1 ms a row, none of 10,000 waiting orders was ever booked.

The time-out counted as an outage, so the worker joined again and sent as large a batch.

A time-out now halves the batch. The worker also keeps a limit on the writes in one statement. That halves at each failure which is not clearly a row's, and grows by an eighth with each success. It outlasts a new connection, so it also gets past a pooler's time-out, or a session that dies of a batch's size.

The script's 10 s of work took 36 s with its set-up, since each halving waits for the time-out. After an ordinary outage a small batch leaves a small limit, which takes about 60 statements to regain 10,000.

The tests are the two `test_a_backlog_is_booked_in_statements_that…` in `examples/settle/test_blame.py`.
