# A `--seek` past the log's end makes workers exit as if a proof had failed

Scripts: `seek-past-the-end-ends-workers`
State: fixed

A model that tested groups and their sinks found it. The seek exited 0, and the worker exited 6 with "entry 100 was seen before".

A seek stored its places unseen. It now reads from each first, and moves nothing if one is past the end, trimmed, diverged or in a namespace that the group does not read. That costs two requests for each place, and the key must be able to read there. A seek under a new name still creates that group, which is how one is started at a chosen place.

The test is `test_a_trim_past_a_first_batch_that_failed_is_reported` in `conformance/test_starts.py`, for all three clients.
