# A read from a time before an ageing floor gave one entry, and failed

Scripts: `time-read-fails-on-ageing-log`
State: fixed

A model that tested 0.6.0 found it. At 500 bids a second and `--max-age 4s`, a read from an hour ago failed as `trimmed`.

The search reads single entries, and ended on the floor. The start was then fixed there, and the entry after it had aged out before it was asked for.

A search by time now only moves the start. The read goes on from there as one from `earliest` does: it moves with the floor, and its ranges are [judged as of the first](respite-serves-aged-entries.md). That costs one more round trip.

The tests are the three `test_every_start_works…` in `conformance/test_ageing.py`.
