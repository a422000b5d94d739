# One bad line made dead letters of all that were gathered with it

Scripts: `one-bad-order-buries-gathered-ones`
State: fixed

A model that tested 0.6.0 found it. Of 2,000 independent orders through the proxy's `/batch`, one was bad, and hundreds of good ones became dead letters.

An ordered writer's batch looked like one that a program had asked for, and a worker never gets part of such a batch. A seek and a sink's limit on size had the same trouble.

A gathered batch is now [marked by its nonce](../gathering-writes.md#telling-it-from-an-atomic-batch). Its entries have no `batch` for any reader, and every consumer may divide it. `conformance/test_gathered.py` runs each scenario with single writes and with gathered ones.

No format changes. What a writer of 0.6.0 gathers has no mark and stays atomic, and a worker of 0.6.0 takes every batch for atomic.
