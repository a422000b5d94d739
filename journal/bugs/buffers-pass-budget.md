# Buffers escape the budget for clients, and the budget turns on the wrong clients

Scripts: none
State: fixed

Models that tested and read the limits gave these leads. In the first five, memory was held that [the budget](../readers-memory.md) did not count.

| What happened | Fix | Test |
|---|---|---|
| A call's headers were charged only until it began. A long poll or a stream keeps them, and a connection's read buffer never shrinks | The largest are charged for the connection's life | `headers_stay_charged_while_their_call_lasts` |
| A TLS handshake that had come in part, and encrypted bytes that the socket had not taken, counted for nothing | Both are charged | `a_tls_handshake_is_charged_as_it_comes` |
| 32 admin calls in chunks of one byte made a node grow by 1,872 MiB | They are read as a posted write is, and take 10 MiB | `of_admin_calls` |
| A gateway gathered up to 2 MiB of arrears for each refused follow | Each page goes to its connection at once | `arrears_wait_at_no_gateway` |
| Each link to a gateway could hold 24 MiB of answers, however many links there were | They count in the budget, and a link that is behind gets "busy" first | `slow_links_share_the_budget_and_leave_room_for_a_quick_one` |
| A socket counted as stalled while the node did not read it, or owed it the outcome of its long message | That time does not count | `a_writer_stalls_only_once_its_write_is_answered_or_cancelled` |
| Four connections could take all 262,144 places for further follows | The connection with the most gives one up | `connections_that_have_all_the_follows_give_some_up_to_a_newcomer` |
| A crowd that read large entries slowly left no room for anybody else's | Some room is kept for addresses that hold little | `a_crowd_leaves_another_address_room_for_a_large_page_and_its_json` |

The links, the stalled writer and the crowd were found by reading, and are tested only as units. `crates/devnet/tests/floods.rs` floods a real node with each kind of request in turn.

A wait for the node only pauses a client's clock. If it restarted the clock, a client that reads nothing could stay by sending pings.
Letting a connection take only part of the free places for follows would need no eviction, but 18 connections that each took half would still take all.

It costs this. While memory is short, an HTTP connection that once sent a large request is closed, with 2 s for its last call. Callers behind one reverse proxy share an address, and so get no room apart from each other.
