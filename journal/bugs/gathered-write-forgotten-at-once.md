# A gathered write could not be retried after a trim, or by a key that cannot read

Scripts: `gathered-write-forgotten-at-once`
State: fixed

A model that tested 0.6.0 found it. Seconds after it was saved, a retry was `forgotten`, even while its own entry was kept. A plain writer's retry was always `not_entitled`.

A batch's ID is taken by the batch or by its first payload alone, and a retry read the first entry to tell which.

It now reads what is left of the batch. Failing that it [asks the committee for the batch's span](../gathering-writes.md#a-retry-that-reads-nothing), which is certified and outlasts trims, closes and revocations. `fate` does the same. The test is `test_a_retry_gets_its_first_number_whatever_has_happened_since`.

The question waits for network version 13, and is `not_yet: network_outdated` until then. A retry that cannot read its own entry gets no receipt file. It is `saved` only [in the client that gathered it](other-payload-under-gathered-id-is-saved.md).
