# A worker stayed with a standby after its primary had restarted

Scripts: `worker-sticks-to-standby`
State: fixed

A model that tested 0.6.0 found it. With a primary and its standby in the URL, nothing was booked after the primary's restart.

The worker began with the host that had answered last, and moved on only if the login failed. A standby lets it in and has the tables. Its refusal came at the first write, counted as an outage, and left the host unchanged.

A host now counts as answering only if `transaction_read_only` is off. That also passes over a primary that has been set to take only reads, and it costs one query for each connection.

The tests are `test_pipe_passes_over_a_host_that_takes_only_reads` in `examples/settle/test_blame.py`, and the failovers of `bugs/record/settling.py`.
