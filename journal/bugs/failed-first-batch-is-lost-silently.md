# A trim past a group's failed first batch is not reported

Scripts: `failed-first-batch-is-lost-silently`
State: fixed

Two models that tested groups found it. The command failed on the first batch, a trim passed it, and the next worker gave 1 of 10 bids and exited 0.

A namespace got a place only with its first commit. A group now [stores its starts when it begins](group-skips-trimmed-new-lot.md). They can no longer move once any worker has left or lost its lease, since that one may have had a batch in hand. That needs no write before each first batch.

The test is `test_a_trim_past_a_first_batch_that_failed_is_reported` in `conformance/test_starts.py`, for all three clients.
