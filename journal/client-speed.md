# What a client costs

## The problem
One process must hold 10,000 connections, and one connection must carry 100,000 ordered writes a second, from Rust,
and half that from Python.

## The shape
A connection is one task around the pure state machine. Each turn takes all waiting input and sends one message, so
there is no batching delay. Jobs of up to four signatures or 64 KiB of entries run in place, and larger ones on a shared
pool. Opened pages are taken up in the order in which they came, since a small live page that overtook a large one would
look like a gap and cause a needless read. The cache of certificates is 256 slots, each with a lock that is held during
the check: a second thread with the same certificate waits and finds it done.

Python waits on a Rust future by polling it on its own thread. Wakers unpark that thread, or write a byte to a socket that
the event loop watches. The usual bridge completes an asyncio future from a Tokio thread, which needs the interpreter's lock
there. That was not built or timed: a busy interpreter could then hold up the connection's pings, and a result could arrive
for a wait that had just been cancelled.

## Figures
A 32-core AMD EPYC host, shared with builds and other runs at a load average of 33 to 78, so rates are low and CPU times are
high. Three nodes and the client were all on it. `crates/client/examples/speed.rs` and `sdk/python/examples/speed.py`.

| Work | Runs | A second | Client CPU for each |
|---|---|---|---|
| Rust, ordered, 256 bytes | 3 | 101,000 to 109,000 | 40 µs |
| Rust, ordered, 64 bytes | 3 | 82,000 to 112,000 | 38 to 41 µs |
| Rust, signed ahead, 4 connections, 256 bytes | 3 | 192,000 to 202,000 | 6 to 8 µs |
| Rust, signed ahead, 4 connections, 64 bytes | 3 | 134,000 to 186,000 | 6 to 7 µs |
| Rust, reading, 256 bytes | 3 | 1.2 to 1.3 million | 2.4 to 2.7 µs |
| Rust, reading, 64 bytes | 3 | 1.8 to 2.0 million | 2 µs |
| Python, ordered, 256 bytes | 3 | 63,000 to 76,000 | |
| Python with asyncio, ordered | 3 | 61,000 to 78,000 | |
| Python, reading | 3 | 720,000 to 1,010,000 | |
| Python with asyncio, reading | 3 | 316,000 to 343,000 | |

Two earlier Rust runs at 256 bytes, at load averages of 61 and 96, gave only 45,000 and 72,000 ordered writes a second,
130,000 and 64,000 signed ahead, and 1.0 and 0.8 million entries read.

In a profile of all three Rust phases, two thirds of the samples are Ed25519 signing. Faster signing is the only large gain
left for ordered writes.

To see the client's own limit, it was also run against a stand-in that certifies each message at once, in the same
process. At 256 bytes, one connection carried 198,000 to 222,000 signed writes a second, and four carried 342,000 to 392,000,
short of the 400,000 aimed at. That profile is flat: a tenth each for SHA-256 and copying, and a little less for the allocator.

With 2,000 connections to one node, each took 25 KiB when new and 31 KiB after 40 writes. Sixteen of those are the read
buffer, which the WebSocket library sets to 128 KiB by default. A write that travels alone cost 55 µs of CPU. All 2,000 used
1 ms of CPU in 10 idle seconds, between two of their pings.
