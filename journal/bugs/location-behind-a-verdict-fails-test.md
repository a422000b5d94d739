# A test misses a reply that is not the first of its message

Scripts: none
State: fixed

CI found it, on files that had just passed the same checks. `test_a_client_with_one_url_outlives_that_node` waited 30 s for the node to tell a Rust client of the other nodes, and failed. The whole submission was refused.

The test's relay looked for a message that begins with a location. A message holds every reply that was ready, and the client asks for the location 1 ms after its first write. So on a busy host the location can follow the write's verdict in one message. This cause comes from reading: the failure did not repeat.

The test now waits for a message that holds every node's URL, which is the condition that it needs. Nothing in the product changed. Other relays in `conformance/` also look only at a message's start, but they pass on what they miss, and their tests do not wait for it.
