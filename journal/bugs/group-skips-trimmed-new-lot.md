# A group passes over the trimmed entries of a later lot without a word

Scripts: `group-skips-trimmed-new-lot`
State: fixed

Two models that tested groups found it. A lot was added and trimmed between two runs. The second gave 4 of its 10 bids and exited 0, and so did a reader with a cursor file.

A missing place meant three things: the lot is older than the consumer, or later, or its first batch was never committed. All started at `earliest`.

A consumer now begins once, and stores a start for every listed namespace. A missing place then means entry 1. Remembering only the catalog's size at the start would be cheaper, but an old lot that was not reached yet could still lose new entries in silence.

A fixed start alone would fail a new reader of a log that ages steadily. So in the first run a start may still pass trimmed entries that are older than the consumer.

A first read looks at each namespace twice, and so took 3.0 s in place of 1.6 for 20,000 empty lots on a busy host. A group also writes one `begin` record for each 2,048. Workers of 0.5.0 do not know that record. A lot that was trimmed before the start, and could not be read in the whole first run, is reported as trimmed too.

The tests are `test_only_a_trim_from_before_the_start_is_passed_over` and its neighbours in `conformance/test_starts.py`, for all three clients.
