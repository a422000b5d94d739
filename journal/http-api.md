# Each HTTP request is a client

## The problem
A node may skip live pages, and leaves gap-free order to the client. HTTP readers have no such client, so
the node must do that work for them without a second copy of the logic.

## Options
| Option | Verdict |
|---|---|
| Serve HTTP from the core's own state | A second implementation of gaps, retries and changes of leader, outside the simulator |
| One shared client, over loopback | Encoding and sockets for nothing. Readers with different rights share one session, and one slow reader uses up everybody's limits |
| **`keelway-protocol`'s state machine for each request, on a session of its own** | Chosen. Only this one was built |

It needs no task and no queue: it runs when the response body is polled, so a slow HTTP reader is just a
slow session. Requests share the directory and the cache of checked certificates.

## Measured
`cargo run --release -p keelway-devnet --example http_speed -- target/release/keelway`: three nodes,
256-byte payloads, through a follower, closed loop, with one event stream open. Three runs on a 32-core
host whose load average was 70 to 96 from other work, so these are floors.

| | Writes/s | Answer, p50 | Answer, p99 | Event, p99 |
|---|---|---|---|---|
| 1 connection | 506 to 638 | 1.5 to 1.7 ms | 2.2 to 7.5 ms | 2.2 to 7.0 ms |
| 64 connections | 7,300 to 10,500 | 5.5 to 7.5 ms | 15 to 25 ms | 15 to 24 ms |

One event stream caught up at 178,000 to 285,000 entries/s.

## The price
Every stream hashes and encodes its entries for itself, and every write's receipt is checked by the node
that got it. Many full readers of a hot namespace should use an SDK.
