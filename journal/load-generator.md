# A load generator that stays out of the measurement

## The problem

The targets are a few milliseconds at the 99th percentile, on a host that the generator shares with up to 1,200 nodes. Anything that the generator
does late, or on a thread that a receipt is waiting for, is charged to Keelway.

## Decisions

**Pace on plain threads.** Tokio's timers round up to a millisecond, which is 40% of T1's whole budget. A pacer sleeps until a write is due and
hands it to the real client. Its lateness is reported with every run. It began as one pacer for each 100,000 writes a second, on the guess that
handing over is nearly free. It isn't when each write wakes another connection's task. Both runs below had 200 nodes, 10,000 connections and
40,000 bids a second, on 32 cores with a load average of 70 to 100 from other work, so they show a direction and no more:

| Pacers | Lag p50 | Lag p99 |
|---|---|---|
| 1 (release build) | 3.0 ms | 252 ms |
| 4 (dev build) | 0.3 ms | 20 ms |

There is now one for each 10,000 a second, up to eight. At 400,000 a second over 16 connections, four pacers were 0.07 ms late at the median
and 7 ms at p99, under the same noise. None of this was measured on a quiet host.

**Give each stream its own threads.** With one runtime, a quiet stream's receipts queued behind a herd's 10,000 tasks. That was about half of
[the herd's neighbours' wait](overload.md#a-herds-neighbours).

**Keep the signature, not the write.** Twelve million whole writes with their payloads would be about 7 GB. The plan keeps the signature, the
checker's digests and a few indexes, and puts the write together again at send time, with its payload cut from one shared block.
Signing at send time would cost 7 to 16 µs a write on the path being measured.

**Put the intended send time in the nonce.** A reader then times an entry from the entry alone, with no table shared between threads, processes
or machines, and the payload stays exactly the stated size.

**Fix each second's count and scatter it.** Evenly spaced writes flatter a batching system. A true Poisson stream makes `sent` differ from rate times
seconds. Random moments for a fixed count give the clumps and the round number.

**Share one certificate cache among a process's clients.** Real bidders each check three signatures for a receipt, on their own machines.
Here that would be 120,000 checks a second, over four cores taken from the nodes. Each certificate is checked once and every proof is checked.
The price is that most receipts are about 0.1 ms earlier than a lone client's would be.

**Load processes meet in a Keelway namespace.** One process may hold 20,000 files, and T11 needs 50,000 connections, so several processes were
needed even on one host. Each derives the whole plan from the seed and takes its share. They start together and pool their histograms by writing to
a namespace, so several machines need no channel but the one under test.

## Where its time goes

At 20,000 bids a second over 10,000 connections with 20 readers, it used 1.7 cores. `perf` put 44% on the writers' threads, 17% on the readers' and 39% on
the pacers and the pool that checks pages. The largest single cost was SHA-256 for those pages, at 13%.

## Three sites on one host

A bid crosses to the leader and back, and in between the leader hears from the nearest other site. A reader's page takes the place of the way back. A third of the gateways are at
the farthest site, so they set the p99. With round trips of 20, 28 and 35 ms, and the seed placing the leader:

| Leader's round trips | Floor | p99 measured at 40,000/s |
|---|---|---|
| 20 and 28 ms | 48 ms | 56 to 59 ms |
| 20 and 35 | 55 | 64 to 66 |
| 28 and 35 | 63 | 76 |

The leader's site is inferred from those figures. There is no extra crossing: the rest is the auction's own wait, half a gap between batches, the jitter, and the proxy's 1 ms timer on four hops.

T3 is lost in the spikes, where the host is full. At 80,000 bids/s the 20 readers get 670 MB/s, and the nodes take 18 cores, the proxy 1.5 and the clients 7. One run each, on a quiet host:

| | Receipt p99 before the spike | In it |
|---|---|---|
| As committed, for 10 s with no quiet namespaces, two runs | 57, 64 ms | 98 to 99, 91 to 112 ms |
| 2 readers, not 20 | 56 | 68 to 69 |
| One site and no proxy | 6 | 32 to 41 |
| Everything at half scale | 54 | 55 to 56 |

Those two whole runs gave receipt p99s of 93 and 100 ms, and reader p99s of 95 and 100. **T3's 80 ms is missed on one host.**
At a steady 80,000/s the p99 was 110 ms, and 109 with 4 ms between batches, 98 with 32 batches in flight, and 106 with no windows. The leader's site varies as much as that.

The arithmetic did show a fault. With 2 ms between batches and 16 in flight, a committee more than 32 ms across sent them all and then stalled. The gap now grows to a twelfth of the flight.
With sites 80 ms apart and 1,000 writes/s, p99 went from 210 to 171 ms, where the floor is 160.
Moving the leader to the most central site would save up to 15 ms here, and is not built.

## What a write costs

All nodes' processor time, on a quiet host with IFMA, in runs of 3 s.

| Load | Cores | For each write |
|---|---|---|
| `bench auction --rate 1000`: 12 nodes, 5 members, 2 readers | 1.6 | 1.6 ms |
| The same at 40,000/s | 12.5 | 0.31 ms |
| `spread` with 100,000 namespaces, at 40,000/s: 20 nodes, 3 members | 23 | 0.57 ms |

At 1,000/s each write is a batch of its own, with five flushes and five signatures. `spread` holds 40,000/s with a p99 of 30 to 32 ms. At 50,000/s it gave 54 ms at best and 143 at worst, with the processors
full and the disk near its 330 MB/s. Its profile is flat: 30% kernel, 18% signature arithmetic, and then the allocator and the index. Widening the gap between batches as flights slow down
changed nothing at 40,000/s (30 against 32 ms), and was dropped.
