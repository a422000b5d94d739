# A commit that arrives late moves a group's place back

Scripts: `late-save-rewinds-group`
State: fixed

A model that tested groups and their sinks found it. A commit timed out, and its connection delivered it after three later ones. The next worker got those batches again.

After `unknown` the worker signed a new write, so the first could still land. It now sends the same bytes until they have a verdict, and signs no other record of its claim meanwhile. A worker that gives up sends nothing more. The ledger needs no new rule, and nothing is slower.

The tests are `test_a_following_worker_joins_and_commits_once_through_outages` in `conformance/test_workers.py`, for all three clients, and `a_following_worker_sends_the_same_commit_until_the_quota_has_room` in `crates/keelway/tests/cli/groups.rs`.
