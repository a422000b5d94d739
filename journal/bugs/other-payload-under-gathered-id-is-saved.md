# Other content under a gathered write's ID was told `saved`

Scripts: `other-payload-under-gathered-id-is-saved`
State: fixed

A model that tested the fixes for 0.7.0 found it, and no release had it. A plain writer retried a gathered line's ID with other text, and was given the first line's number.

A retry that could not read its entry answered from the batch's span, which says nothing of payloads.

A retry is now `saved` only after a comparison, with the entry or with the client's own copy of the batch. [The other options](../gathering-writes.md#checking-a-retrys-content) are in the design's file. The test is `test_a_retry_gets_its_first_number_whatever_has_happened_since`.

A client that gathers holds up to 16 MiB more. [Another process](restarted-shipper-cannot-retry-gathered-line.md) that cannot read the entry is told `not_yet`, as in 0.6.0.
