# An idle following worker cannot be stopped while no node answers

Scripts: `stop-hangs-while-group-is-down`
State: fixed

A model that tested groups and their sinks found it. `pipe`, the proxy and Python's `close` all still waited after 40 s.

A renewal was repeated until the channel of turns closed, which `leave` kept open while it waited. The worker now looks at the channel of requests, and makes one more try after it has closed. Reading a record back has a time-out too. So a stop in an outage takes up to two time-outs and a pause.

TypeScript's worker also hid a `leave` that failed, and now warns of it.

The test is `test_a_following_worker_stops_while_no_node_answers` in `conformance/test_workers.py`, for all three clients.
