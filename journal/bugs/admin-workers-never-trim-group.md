# A group whose workers have another key never trims its log

Scripts: `admin-workers-never-trim-group`
State: fixed

A model that tested groups and their sinks found it. The manual said to grant such a key `admin`, but only owners may trim. The failure was ignored, so each snapshot only made the log longer.

Telling users to make the key an owner left the groups of 0.5.0 growing. An admin may now trim a namespace that is named as a group's log, where it could already move every place. A new setting would have needed the owner to act, and workers of 0.5.0 could not have read it.

No committed batch is judged otherwise. A trim without the right was `not_yet`, which no batch holds, and a refusal does not depend on that right.

The test is `test_a_worker_with_another_key_trims_the_log_once_it_is_an_admin` in `conformance/test_workers.py`, for all three clients.
