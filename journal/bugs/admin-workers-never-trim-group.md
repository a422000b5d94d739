# A group whose workers have another key never trims its log

Scripts: `admin-workers-never-trim-group`
State: open after a failed attempt

A model that tested groups and their sinks found it. The manual said to grant such a key `admin`, but only owners may trim. The failure was ignored, so each snapshot only made the log longer.

Letting admins trim would change how committed batches are judged, and give every admin a way to drop data. So the manual now says to make the key an owner. A worker that is no owner writes no snapshot and says why, and any owner among the workers trims once the log has doubled. A group with only admins as workers still grows until its owner adds one of them, so the script still fails.

The test is `test_a_worker_with_another_key_trims_the_log_once_it_is_an_owner` in `conformance/test_workers.py`, for all three clients.
