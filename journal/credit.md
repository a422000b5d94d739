# Credit from the leader

## The problem

0.2.0 had windows at the gateways, warnings from the leader, deferral and pipes, each guessing what the next stage could take. Between sites the windows took distance for congestion: a trace showed them closing in the auction's spike, when the leader's queue was short.
With windows, p99 was 842, 95, 163 and 267 ms in four runs. With none at all (and fewer moves between members), it was 119, 95 and 233. But with none, a herd fills the leader's queue and every write waits behind it.

## The design

Only the leader knows whether a delay is its own queue, so it decides. It keeps a pool of bytes, and says with each batch how many a gateway may have outstanding. The rest wait at the gateway, where namespaces take turns.

| Question | Answer | Why |
|---|---|---|
| A grant for each gateway, or one figure for all? | One figure: the pool times the heaviest gateway's share of recent traffic | The leader's messages must not grow with the gateways. Light gateways never reach the figure, and heavy ones split the rest |
| Tokens that are spent, or a bound on what is outstanding? | A bound | Nothing can then be lost or made up by a failover or a broken link, since an answer or a recall frees the bytes at the gateway |
| When does the pool shrink? | Only for a standing queue: every batch of a whole round has waited over 10 ms | This is CoDel's test. A pause or a burst holds nobody back, and nor does distance |
| What about a quiet namespace behind a busy one? | It may overdraw by one write | Its latency must not depend on a neighbour |
| Before the first answer? | 96 KiB | That is about 400 bids, more than a gateway of the auction gathers in a failover |

## What failed

Growing the pool by half in each calm round overshot, and in the pool's own model a light sender's wait then swung up to 55 ms. It now grows by what the leader takes in the unused part of the 10 ms, doubling while the calm lasts.
That model's bound on a heavy sender's wait was first written as 40 ms, by guess. It measured 84 ms under the better rule, and the bound is 100.

## What it costs

In a steady auction no write is held. When the leader's machine was slowed for 0.2 s, the pool shrank and some writes were held for a few hundred milliseconds more, although the queue would have drained alone.
[Overload on credit](overload-on-credit.md) has the runs with herds and floods.
