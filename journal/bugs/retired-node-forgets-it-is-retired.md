# A retired node keeps forgetting that it is retired, and holds its clients

Scripts: `retired-node-forgets-it-is-retired`, `retired-node-leaves-stream-silent`
State: fixed

A model found it by running the simulator's scripts under other seeds. A node that was retired while it was off held about one write in 100 for 2 to 5 s, and its `/readyz` said yes. Another model saw an event stream on a retired node stay open and silent.

[The first fix](retired-node-holds-clients.md) let a peer's refusal lapse after 10 s, while the reads that renewed it backed off to 32 s. The state was looked at only as a request arrived. And the client behind an HTTP stream took each dismissal for a closed connection, and connected again for ever.

A refusal now stands until that peer takes a link, so no timer is left. A node that becomes shut out dismisses the clients that wait, and is not ready. A stream counts dismissals as an outage, and ends after its `timeout`.

CI then showed that `status` through a retired node failed if the node already knew its state. The client's own look-up of the roster got it dismissed, so that one request is now let be.

The tests are `a_node_that_learns_that_it_is_retired_sends_on_the_clients_that_wait_and_stays_unready` and `an_event_stream_on_a_retired_node_ends`. It costs nothing.
