# After a short outage a worker sleeps for a third of its lease

Scripts: `long-lease-sleeps-after-outage`
State: fixed

A model that tested groups and their sinks found it. With a lease of an hour, a pause of 4 s stopped the worker for 20 minutes.

The time between renewals also served as the wait before another try. Tries now have [a rule of their own](workers-quit-while-group-is-down.md).

The test is `test_a_following_worker_joins_and_commits_once_through_outages` in `conformance/test_workers.py`, for all three clients.
