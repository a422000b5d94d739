# A following worker exits if it starts while its group's committee is down

Scripts: `workers-quit-while-group-is-down`
State: fixed

A model that tested groups and their sinks found it. Only a worker's records were tried again. Joining, and opening the log after a trim, were tried once.

All of them now follow one rule: pauses that double up to 5 s, for the time-out, or for ever in a follow. So a following worker with wrong URLs no longer exits, and warns at each try.

The test is `test_a_following_worker_joins_and_commits_once_through_outages` in `conformance/test_workers.py`, for all three clients.
