# `--seek` exits 0, but does not move a group that is booked in PostgreSQL

Scripts: `postgres-sink-ignores-seek`
State: fixed

A model that tested groups and their sinks found it. The seek moved the lag, and the next run failed as before and moved the lag back.

Such a group's log holds only copies of the places. A claim now says whether its worker keeps its own, and a seek is then refused with a message that names the table. Having workers copy a seek into the table would need a record there of which seeks are done, and a seek backwards would meet rows that exist.

The test is `test_a_seek_is_refused_if_the_workers_keep_the_places` in `conformance/test_starts.py`, for all three clients.
