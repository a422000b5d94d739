# Idle streams of many namespaces were charged nothing

Scripts: `event-streams-pass-budget`
State: fixed

A model that tested 0.6.0 found it. Each idle call of `/v1/events` with 100 namespaces took 2 MiB, and some hundreds took a node past 1.6 GB.

Each namespace has a client of its own inside the node, of about 21 KiB. No budget counted it, and as the first follow of its session it also escaped the gateway's cap.

Each namespace after a stream's first now counts 22 KiB in the budget for clients (`node/src/standing.rs`). They share 120 MiB, so that idle streams alone never make that budget short. Once it is full, the address with the most gives way, and a stream that finds no room gets a `problem` event, since a browser gives up on any status but 200.
The script's 1,250 streams now take 154 MiB.

One client for a whole stream would take less for each namespace. It was not built: a client audits one follow at a time and has one link, so an outage could no longer be told for each namespace by itself.

The flood `idle streams` shows it, and `two_addresses_that_want_all_the_room_get_half_each` the sharing. The cost is a new limit of about 5,500 such namespaces on a node.
