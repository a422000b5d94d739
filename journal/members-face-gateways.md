# Every member faces gateways

## The problem

0.2.0 was fast on one host and slow between sites. On 15 machines in three sites, with 40,000 bids a second and a spike of 80,000, its readers' p99 ranged from 0.12 to 1.7 s with bids of 64 bytes, and distance explains 34 ms.
Every gateway sent its writes to the leader and had its receipts from it, so the leader's machine handled 44,000 packets a second in and 29,000 out.
A bid from a far site also crossed to the leader, waited for a round trip to a majority, and then crossed back, although a member in its own site had held the batch for most of that time.

All figures here are a reader's waits in milliseconds, in the set-up of [trials across machines](trials-across-machines.md). "The sketch" is a model of the same messages and flushes, with no TLS, clients, index or flow control.
It ran in turn with each build, with its members on the same machines, and shows what the machines allowed in that minute. Other tenants took 3 to 9 cores in all, and a single run says little.

## The design

A gateway talks to its nearest member. That member forwards bundles of writes to the leader, hears the other members' signatures directly, makes the certificate itself, and sends its own gateways their receipts and pages.
[The architecture](../ARCHITECTURE.md) follows a bid through it. These choices were open:

| Choice | Taken | Against the other way |
|---|---|---|
| Who holds a request until it is answered | The gateway alone. The member keeps nothing and checks nothing that it forwards | A member that resends needs its own table of open requests, and the gateway must have one anyway. A check there would be a third for each write |
| How a member learns who waits for what | A manifest from the leader, just before each batch | Routes inside the batch would be journalled, signed and kept for ever. A manifest after the batch comes too late: the member must subscribe a reader before it checks a later batch that revokes it |
| How a manifest names a gateway | By 16 bytes of its key | Whole keys were a large part of the manifest. With 8, a node could have searched for a key that got another's answers |
| Where a quiet committee's writes go | Straight to the leader. Only above 2,000 writes a second do they take the member | The detour costs a lone write two more messages and gains nothing, since there is nothing to bundle |
| A follower that cannot hear the others | The leader sends its own certificate too, with the next batch | Without it, one broken link between two followers stalls a site |
| A member that lags | It tells its gateways, and only new requests and follows move | Sending everything again doubles the load on a committee that is already slow |

Deputies, seals, referrals, windows and warnings went, with all that served 0.1.0's nodes.

## What each step gained

| Build | Median | p99, one figure for each run | The sketch's p99 in that hour | Leader's packets a second, in and out |
|---|---|---|---|---|
| 0.2.0 | 72 | 123 | | 44,000 and 29,000 |
| Members face gateways, with 0.2.0's windows | 39 to 52 | 842, 95, 163, 267 | 68 | 4,000 and 4,000 |
| The same with no windows, and no moves under 1 s | 48 to 51 | 119, 95, 233 | 1,496, 99, 60 | |
| With [packing](packing-writes.md) and [leader placement](leader-placement.md), in a worse hour | 37 to 42 | 183, 382, 602 | 86, 54, and one that never caught up | |
| With [credit](credit.md), the [new index](index-store.md) and [whole batches under backlog](member-cost.md) | 40, 50 | 92, 78 | 54, 67 | 4,000 and 4,000 |

The first step took 20 to 30 ms off the median, and nine packets in ten off the leader. It did not cure the tail. Steady seconds had a p99 of 48 to 60 ms from then on, and all the trouble was in the spike.

## Where a bid waits

A patched build noted the age of each write and batch at each stage, in buckets of 100 ms. These are medians of the buckets' means in a steady run, with the leader and one follower in site a, one member in b and two in c.

| Stage | Measured | Its floor | What the rest is |
|---|---|---|---|
| Gateway's pace, and the member's | At most 2 and 2 | 0 | Packets saved |
| Member to leader | Not measured apart, since the machines' clocks differ | 0, 10 or 14 | |
| The leader's check and its wait for a batch | At most 5 | 0.3 | A batch leaves every 4 ms |
| Batch to certificate, at the leader | 22.6 | 20 | The far follower's flush, 1.5, beside its check, 1.2 |
| A follower's check | 1.2 to 3.2 | 0.3 | Four jobs and their wake-ups, on machines that others slow |
| A flush | 1.5 to 4.3 | 0.4 to 1.4 | The file system's own journal. [Writing zeros ahead](flushes.md) removes it, for twice the bytes |
| Send to reader, median in sites a, b and c | 33, 35, 49 | The sketch: 29, 30, 41 | The hops to and from real clients, and their signing and checking |

The slow seconds had four causes, in the order in which the trace showed them:

1. **Thin pairs of machines.** Some carry about 16 MB/s on one stream, and the spike needs 17.6. This led to packing.
2. **Our own mechanisms.** Windows closed in the spike, and gateways that were sent away from a lagging member opened cold streams between sites and fetched ranges. Both made the spike worse. This led to credit.
3. **A follower short of processor.** Its batches arrived on time and were checked ever later, while its jobs took two to three times as long as usual. See [what a member costs](member-cost.md).
4. **A machine that stops.** In one run the leader's turns took 15 ms and its flushes 31 to 85, and every site waited 30 ms more. The sketch has such seconds too, and nothing here cures them.

## What did not matter

- **CUBIC in place of BBR:** p99 1,134 and 110, against 163 and 267. With no spinning either: 567, 397 and 103.
- **Not spinning for work in a rush:** 894, 88 and 1,619, against 119, 95 and 233, and later 1,134, 307 and 1,180, against 183, 382 and 602. The guess was that a spinning thread takes a core from the checks. If anything it helps, so it stays.
- **A quicker or slower pace**, in turn with the default of 4 ms for batches and 2 for senders, whose p99 was 147, 119 and 301. At 2 and 1 it was 128, 112 and 101, with medians 5 ms higher and 3 more cores. At 8 and 3 it was 198, 139 and 90, with 3 fewer. None is clearly better, and the default stays.
- **Leaving a lagging member sooner or later** than after 100 ms. After 30 ms, p99 was 465, 121 and 494: the readers of a site with one member then pull the whole log between sites. After 400 ms it was 85, 81, 326 and 1,824, against 99, 153, 88 and 94.

## With 1,200 gateways

With 80 nodes on each machine the steady seconds had a p99 of 90 to 250 ms, and the spike 1 to 2.3 s. A gateway then sends 33 writes a second, so pacing bundles nothing, and a member handles a message in and a message out for nearly every write.
Machines without a member were 3.2 cores busy on average and those with one up to 5.8, so in the spike the members' machines are full. Their turns took 10 to 45 ms and their checks fell behind. The remedy is a cheaper write at the gateway.

## Failover

| Longest wait at 40,000 a second | Writers | Readers |
|---|---|---|
| Leader killed | 242, 319 | 352, 465 |
| Leader frozen, at first | 1,227, 1,302 | 1,227, 1,496 |
| Leader frozen, after the two changes below, in a worse hour | 1,156, 1,588 | 1,718, 2,137, and then 1,112, 1,090, 1,685 |

With a frozen leader there was a new one after 0.5 s, yet some writes reached it at the age of 1.2 s. They came from the gateways whose member the old leader had been. Those had asked the other members, been told that it still led, and backed off.
A member now tells everybody who has asked in a term about the next leader. A ping's time-out also went from 250 ms and four round trips to 250 ms and one. That is safe because a member that still hears its leader refuses a pre-vote.

The longest wait did not fall, so the guess that those gateways caused it was wrong, or only half right. In the traces after the changes, the new leader had its first writes after 0.4 s and had cleared the backlog by 0.7 s.
A few writes still arrived at the age of 1.0 s. They are most likely from the frozen node's own clients, which take that long to leave it; that was not proved. Readers fetched ranges, one after another, for 0.4 s after pages had resumed.

After a kill, readers wait 110 to 150 ms longer than writers. They need one batch for a new grant, and then one or two for the range that they missed.
A subscription that names its first number would fold these into one, and is not built.

## Faults that the simulator found on the way

- A follower judged a batch's signers by the members at the time of the certificate, and not of the batch. In 5 seeds of 3,000, a client got a certificate that lacked a majority.
- When a committee fell quiet, a write that went straight to the leader overtook those that were still on their way through the member.
- A forwarder with little credit left took a creation's ticket and refused the creation, on every try.

[The scripts](scripts-for-members.md) found more.

## What it costs on one host

On a full host without IFMA, the auction's p99 went from 22 to 32 ms to 59 to 131. A bid passes through one more process, each of which waits for a processor. A likely second cause is that a reader now waits for its own member's check, where it used to wait only for a majority's.
Sending writes straight to the leader within one site gave 41 to 53 ms against 56 in short runs, and was not measured well enough to keep. [Overload on credit](overload-on-credit.md) has the runs.

## Not done

Ranges, policy reads and catch-up are still separate requests, and each range costs a place in a batch. `core` still has `Host`, and its parts still import each other; only the gateway, the feed, the flow control and the messages between them became crates.
