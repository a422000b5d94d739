# A trace that stays in the product

## The problem

[Each earlier trace](waits-between-sites.md) was a private patch that stamped bids in their messages, compared two machines' clocks, and was thrown away. So when 1,200 nodes stalled for seconds, nobody could say which stage was full. Operators had no way to learn it either.

## The decision

Each node times only its own stages, by its own clock, into histograms that are always on. [The stages](../crates/node/README.md#the-trace) are metrics, and `keelway bench` prints them by role.

| | Stamps in the messages | Each node's own stages |
|---|---|---|
| Follows one bid from end to end | Yes | No: means add up, and tails do not |
| Changes the protocol, or needs clocks to agree | Yes | No |
| Names the slow node | After the stamps are collected | From that node's own page |

- **Nearly every wait is counted.** A wait costs a shift and two additions, which is less than deciding whether to sample it. The times were mostly there already, for credit and for the closing time.
- **A follower samples,** one request in every 20 ms, since it keeps nothing of what it forwards. One sample at a time would have hidden the slow stretches, which hold the fewest.
- **Buckets double,** so a p99 is good only to a factor of two. The mean is exact. Finer buckets would double a page that 1,200 nodes each serve.
- **Stages outside the core never wait for the histogram's lock.** A wait that finds it taken is left out.

Its cost was not timed alone. The time that a request lies unread in a socket is not known, so `node_unread` has the socket thread's rests, which bound it while that thread keeps up.

## What it showed first

With 1,200 gateways the members' `node_link` grew to hundreds of milliseconds while their checkers were not full, which led to [hubs](hubs.md).

On one host, the auction of 40,000 bids a second from 50 gateways waits 15 ms at the median on 32 cores without IFMA. These are means in ms, over three runs:

| Stage | | |
|---|--:|---|
| A gateway's rest | 2.8 to 2.9 | A bid lies unread for part of it |
| From a follower to the manifest | 6.1 to 7.0 | Of which the leader's check takes 1.4 to 1.6, and the wait for its batch 2.2 to 2.4 |
| A follower's check | 1.7 to 1.9 | |
| From there to the certificate | 0.6 to 0.7 | |
| Until a follower's message is written | 0.7 to 0.8 | |

No hand-over between threads stands out: the inbox and the timers take under 0.3 ms each. The rest is gathering, and each setting trades it for processor time:

| | Readers' median | p99 | Nodes' cores |
|---|---|---|---|
| As it is | 14.8 to 16.5 | 26, 23, 24 | 13.1 to 14.3 |
| Members never rest | 14.8 to 16.1 | 25, 23, 22 | 13.4 to 14.5 |
| A beat of 3 ms, not 4 | 13.5 to 15.4 | 24, 24, 22 | 14.8 to 15.4 |
| A beat of 2 ms | 12.4 to 15.1 | 25, 20, 21 | 18.5 to 18.7 |
| A senders' pace of 1 ms, not 2 | 12.7 to 14.4 | 22, 20, 21 | 15.8 to 16.6 |
| Jobs of 256 signatures, not 64 | 15.4 to 17.5 | 26, 23, 24 | 12.5 to 13.6 |

None reaches a p99 of 15, so none is kept. What is left to try is to put the gateways' and the followers' sends in step with the beat, so that a bid is gathered once and not three times.
