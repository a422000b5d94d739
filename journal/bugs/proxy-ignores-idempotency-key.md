# The proxy ignored `Idempotency-Key` on batches and changes

Scripts: `proxy-ignores-idempotency-key`
State: fixed

A model that tested the clients found it. A batch that was posted twice under one key was saved twice. A repeated `PATCH` put back a limit that had been lifted, and 48 of 50 saved bids were dropped.

Only the handler of a single write read the header. Every call now gets it, and a change takes it as its ID. A batch gets 400 unless each of its writes has an `id`. Deriving those from the header would have silently given up the batch's order, which only writes without IDs have.

The test is `no_call_of_the_proxy_takes_effect_twice_under_one_idempotency_key`.
