# Where a bid waits between sites

The figures on this page are of `786e8e4e` and its ancestors.

## The questions for separate machines

On one host, with proxies between three sites, the auction's p99 was 294 to 592 ms. That host is full in the spike, and its nodes share one disk and one scheduler, so it cannot answer these:

1. With processors to spare and real links, how far is a reader's wait from that of a model of the messages alone, and at which stages?
2. Do the beat and the tick, which saved processor time on a full host, cost more wait than they save there?
3. What do larger bids, a failed leader and 1,200 gateways cost?

The set-up is that of [trials across machines](trials-across-machines.md). **Other tenants took 5 to 22 of the 120 cores**, and up to 5 of one machine's 8. The model's own median was 58 ms, where quieter hours have given it 34 to 42.
The network also seats its members anew for each run. So one run's p99 says little, and the trace's stages say more.

## The trace

A patched build stamped one bid in 64 at 16 places, and every batch. Two machines' clocks were compared by the quickest message each way.
These are medians in ms, of 24 s at 70,000 bids a second with a beat of 4 ms. The leader and one follower were in site a, one member in b, and two in c.

| Stage | Site a | b | c | Floor | What the rest is |
|---|--:|--:|--:|---|---|
| Until the gateway has read and sent it | 2.8 | 2.4 | 2.3 | 0.1 | Half a tick |
| To its member | 2.6 | 2.9 | 1.9 | 1 | The member's tick, and wake-ups |
| The member's pace | 1.1 | 1.0 | 1.0 | 0 | Packets saved |
| To the leader | 2.2 | 11.8 | 15.2 | 1, 10, 14 | Wake-ups |
| The leader's check | 2.0 | 2.1 | 1.7 | 0.3 | Two more |
| **The clocks, for the closing time** | **23.3** | 0.8 | 1.2 | 20, 0, 0 | |
| The beat | 2.0 | 2.0 | 2.0 | 0 | Half a beat |
| The batch, to the member | 3.9 | 13.6 | 16.1 | 1, 10, 14 | Making it, and packing it for each link |
| The member's check | 4.5 | 5.6 | 3.3 | 0.5 | The slowest of four workers |
| The other signatures | 22.9 | 4.1 | 4.5 | 20, 1, 1 | The signers' flushes, of 2 to 3.5 ms |
| The page, to the reader's node | 2.6 | 3.7 | 2.2 | 1 | Packing it for each link |
| To the reader, which checks it | 1.9 | 1.7 | 1.4 | 0.3 | |
| **The whole wait** | **77** | **58** | **58** | 45, 24, 32 | |

Gathering takes 6 ms. About 25 are spread over a dozen hand-overs between threads and machines: a member's socket thread ran for 43% of the time and waited for a processor for 30 to 36%, on a machine that was half idle.
In most runs, 85% or more of the slowest bids went through one member. It was either the follower in the leader's site, or the one whose machine lost the most to other tenants.

Three things turned a p99 near 100 into several hundred:

- **A handover in mid-auction** held bids for 300 ms. See [leader placement](leader-placement.md).
- **Credit that shrank for nothing.** One leader's checks came back after 9 ms at the median, and later in the spike. The pool took any wait over 10 ms for a queue, and cut the credit every round, until gateways held bids for 600 ms.
  Twice the time of a check now counts as service. In the pool's own test, the old rule left a sender 1 unit of the 1,000 that it needed. The new one has not been timed alone on machines.
- **A machine that loses over half of its cores.** Its site's gateways go to other sites, and their readers were 1 to 2 s behind while they filled the gaps.

## What was kept

One host of 32 cores without IFMA, three runs of 3 s each in turn. Each cell has the reader's p99 in ms, and then the nodes' cores.

| | Before | The beat counts only gateways with several requests | And is at most 4 ms, not 6 |
|---|---|---|---|
| 10,000/s through 300 gateways | 20, 20, 20; 7.4 to 7.9 | | **11, 11, 12**; 9.7 to 10.0 |
| 10,000/s in three sites | 61, 59, 62; 6.7 to 7.3 | | **55, 57, 54**; 7.9 to 8.7 |
| The auction on 100 nodes | 32, 34, 31; 14.7 to 16.0 | 30, 33, 31; 14.6 to 16.1 | **26, 37, 25**; 16.1 to 17.5 |
| Three sites with 3 s of 80,000/s | 1,784, 275, 847; 17.3 to 17.6 | | 416, 273, 2,099; 17.4 to 18.1 |

**This is a trade, and I found no way round it.** I had guessed that a beat saves nothing where each gateway has one request in it. It still saves the members' batches and the readers' pages, so the lighter loads pay 20 to 30% for their shorter waits, and the auction 8%.
The wait is what users see, and those loads leave most of a host idle. The last row fills the host, so no pace helps it.

A follower in the leader's site now has the clocks [read on the bid's way](closing-time.md) too. By the trace that takes one hop of 2 to 4 ms off the slowest site. It was not timed alone.

## What did not help

These ran on the 15 machines, for 8 s with 3 s of 80,000 a second, two runs each.

| | Median | p99 | Nodes' cores |
|---|---|---|---|
| A beat of 6 ms | 107, 60 | 339, 101 | 13.1, 13.8 |
| A beat of 4 ms | 83, 67 | 262, 123 | 14.3, 15.0 |
| That, and CUBIC in place of BBR | 77, 63 | 142, 128 | 15.1, 14.9 |
| That beat, and jobs of 256 signatures | 71, 68 | 116, 114 | 15.4, 14.8 |
| That beat, and a socket thread that keeps more work | 68, 60 | 101, 119 | 14.5, 15.0 |

Other tenants' share fell during the first round, so none of these is shown to be better.

- **No tick, and a pace of 1 ms.** It took 5 ms off the stages that gather, and the others grew by more: the median went from 65 to 80 ms, and the nodes from 13 cores to 17. Where a wake-up is slow, gathering shortens the wait.
- **Hints to the scheduler.** I guessed that checkers push the socket thread off its processor. Four settings took turns by the second within one run, so that all met the same seats and tenants.
  The mean wait was 69.1 ms as it is, 68.8 with `SCHED_BATCH` for the workers, 67.6 with slices of 0.3 ms for the other threads, and 68.8 with both.
- **The windows.** Pages waited 0.2 to 0.7 ms for the uplink on average. So one prioritised queue in place of the windows would gain nothing here, and was not built.

## The record

The figures of that release are of `054776c8` with one more change, which lets a busy leader's batches be at most two beats apart. That does nothing once the beat is 2 ms or more.
It was meant for clients on the leader of three members, whose p99 was 14, 14 and 20 ms, and 9 to 14 in six runs with a gap of 1 ms and other settings changed too, for a fifth more cores. It had not passed the scripts, so it is not kept.

- At 64 bytes, 0.5.0 waits no less than 0.4.0, on 28% fewer cores. Its median is 26 to 34 ms over the model's.
- Clients that roam took 1,200 nodes from 24 cores to 13.4.
- **Readers fall seconds behind their writers** in several runs: 2.1 and 2.4 s against 0.9 after a frozen leader, which is worse than 0.4.0, and a p99 of 1,090 ms against 183 with 1,200 nodes. Those runs were not traced.
  The filling of gaps is one suspect. The uplink's window is another, since it halves while a frozen member leaves its soundings unanswered, and then grows slowly.

## What is left

The largest stage is the closing time's round trip in the leader's own site, which the model does not pay. One design would remove it. The batch carries the readings of that site's members, and a distant follower adds its own before it keeps the batch.
The leader and its neighbour must then keep nothing on disk until such a follower has answered, or a later term could commit a batch that no majority found timely. That changes replication, so it needs the model first. It is not built.
