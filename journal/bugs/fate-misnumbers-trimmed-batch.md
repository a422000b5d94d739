# `fate` gave another entry's number for a batch that a trim had cut

Scripts: `fate-misnumbers-trimmed-batch`
State: fixed

A model that tested 0.6.0 found it. `fate --signer` searches the log, and gave the first kept entry with the write's ID. Every entry of a batch has that ID, and a gathered line's place was then added to the wrong number.

It now gives the number at which the entry's batch began. The tests are `test_a_named_batch_that_a_trim_has_cut_keeps_its_number` and `test_a_retry_gets_its_first_number_whatever_has_happened_since`. It costs nothing.
