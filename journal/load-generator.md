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
