# No worker could start while the dead-letter namespace was down

Scripts: `dead-letter-outage-stops-all-lots`
State: fixed

A model that tested 0.6.0 found it. With only the dead-letter namespace's committee down, a restart of PostgreSQL stopped all booking, though no order was bad.

A worker that joins checks that the namespace exists, to catch a mistyped name, and waited for that answer. A PostgreSQL worker joins again after each lost connection.

It now waits 3 s, warns and goes on. Nothing rests on the check, since no entry is passed over before its letter is saved. Each join costs those 3 s while the namespace is down.

The test is `test_a_worker_starts_while_its_dead_letter_namespace_is_down` in `conformance/test_letters.py`, for all three clients.
