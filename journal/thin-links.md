# Clients on thin, long and guarded links

## The problem
At 512 kbit/s a page of 1 MiB takes 16 s, and the client hung up after 12 s at most and asked again. At 2 Mbit/s a writer's window of 16 MiB took about a minute to send,
and its writes timed out after 30 s. 100 readers fetched 24 MiB ahead each. Behind a load balancer, a lost connection was followed by a dial to every hidden member.

## What was built

| Fault | Change | Not chosen |
|---|---|---|
| Hanging up in mid-page | The TCP stream reports bytes that arrive, and bytes that leave after waiting. While they do, the ping, the stall and the page's time-out wait, for five minutes at most. `TCP_NOTSENT_LOWAT` keeps the kernel from hiding the upload | Allowing time by a message's size would delay every failover of a busy writer on a fast link by seconds |
| A writer's own window | It starts at 256 KiB, grows by each write saved within 2 s while it is half full, and shrinks by each slower one | Starting the time-out at sending would let a bid wait unseen for minutes |
| Leaving a busy node | A write that is told "busy" while others are saved does not count against the node | Never leaving a node that saves anything would let it hold one request for ever |
| Memory of many readers | One budget. A reader takes what is free, or else an even part, in pages that start at 4 entries and grow fourfold | A hard cap lets a few stalled readers stop all the others. An even part for everybody slows one busy reader among thousands of idle ones |
| Hidden members | The user's URLs and the discovered ones take turns | All the user's first would cost a dial to each dead founder after a network has moved |
| Stranded idle clients | The client locates the roster 2.5 to 5 s after losing a node, and every 2.5 to 5 minutes | With each idle ping, 200,000 bidders would ask the roster's committee 10,000 times a second |

Two first attempts were wrong. The window counted each write's 768 bytes of memory, so a new writer took only 340 small writes. It now counts what crosses the link.
And a page that was given more time got it again on each new connection, so a message without end held a read for ever. It now ends with its connection.

## Figures
With debug builds on a busy host:

| Trial | Result |
|---|---|
| `write --lines`, 12 MB over 2 Mbit/s | All 12,000 lines in 58 s, on one connection |
| Python, 100 follows with a backlog of 1,000 MB and a slow consumer | 362 MB at the peak |
| A dropped connection behind a balancer, five hidden members | The next write is saved in under 0.1 s |

Processor time of the client, from `examples/speed` with 100,000 writes of 256 bytes against 0.2.0's nodes. Each figure is the median and range of 12 runs, taken in turn on a host with a load of about 50.

| µs for each | 0.2.0 | Now |
|---|---|---|
| Ordered write | 28.6 (26.7 to 30.0) | 28.1 (26.9 to 29.5) |
| Write signed ahead | 5.7 (5.0 to 8.1) | 5.9 (5.4 to 7.5) |
| Entry read | 1.8 (1.5 to 1.8) | 1.7 (1.6 to 1.9) |

The window and the order of calls had first added about 1 µs to an ordered write. Hashing the payload once for both the signature and the write's hash won it back.
Leaving out `TCP_NOTSENT_LOWAT` made no difference that these runs could show.

## What is left
A page of 1 MiB cannot be interrupted, so on a thin link a verdict waits behind it. The first request after a link has turned slow can still cost a new connection, since nothing has measured the link yet.
