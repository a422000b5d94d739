# Following a bid through the auction

> In this trace the leader makes every certificate and answers every gateway. Since 0.3.0 [each member does so for its own](members-face-gateways.md).

## The problem
The auction's reader p99 was 7 to 8 ms and its worst second 18 to 42 ms, and a flat profile said nothing about why. So a temporary build wrote a time stamp to shared
memory at 25 places, for one write in eight and for every batch. All processes were on one host, and so on one clock.

Unless it says otherwise, a figure is one run of 4 or 5 s on 200 nodes with 1,000 quiet namespaces, on a quiet 32-core host with IFMA.
**The host drifts:** the same binary had a median of 3.2 ms at one moment and 5.2 ms a quarter of an hour later. Only neighbouring runs compare, and a gain under a tenth is a guess.

| Stage, in µs | Mean | p99 |
|---|---|---|
| The client takes the write | 134 | 1,303 |
| To the gateway | 119 | 957 |
| The gateway checks it | 60 | 265 |
| To the leader | 149 | 629 |
| The leader checks it | 452 | 1,086 |
| It waits for the next batch | 611 | 1,223 |
| The batch is made | 161 | 347 |
| To a certificate (a follower's flush takes 658, and its check 610 beside that) | 1,336 | 2,118 |
| The leader sends the page, among 63 sends | 377 | 784 |
| To the reader's node, and out of it | 193 | |
| To the reader | 446 | |
| The last three together | 1,016 | 3,309 |

A trace of the scheduler explained the tails. A bid wakes about 18 threads in turn. Two wake-ups in three find an idle processor and take 25 µs. The third is queued
behind another thread, for 70 µs at the median and 1 to 2 ms at p99. Each certificate sets off 63 processes at once, and in those bursts about four processors of 32 are idle.
So the levers are fewer wake-ups, and less work in the burst.

## What was kept
| Change | Before | After |
|---|---|---|
| **The generator uses 4 threads for each job, not 16** | From certificate to reader, p99 4.1 to 4.6 ms; whole wait 9.5 to 9.6 | 1.9 ms; 7.5 |
| **In a rush, one wakeful thread takes every turn**, and a lone write is checked at once | Leader's check 512 µs, its core 0.43 cores, reader p99 6.3 to 6.9 ms | 317 µs, 0.28 cores, 5.8 ms |
| The same on three members alone, median receipt | 2.0 ms; 1.6 ms | 1.6 ms; 1.4 to 1.6 ms |
| **Rights and IDs are fetched 64 writes at a time** before they are judged | Making a batch 166 µs; at 200,000/s, 1,256 µs | 129 µs; 744 µs |

The first row is no gain in the product. It removes waits that the generator caused and charged to the network, and it is about half of what the headline gained.

**The worst second is not explained.** Beside a million namespaces most seconds have a p99 of 5 to 6 ms, and about one in a run has over 20. I guessed that 200 nodes which started together
all gave back their set-up's memory in the same moment, and made each pick a moment of its own. The next run's worst second was 6.5 ms, and I believed it. The three after that had 22 to 27 ms,
each in the first ten seconds. Timers in the store had shown no slow flush at such a moment, but a long turn on one member while jobs stalled in six other processes. So it is something
that the whole host feels, and probably still has to do with memory that the set-up freed.

Three more were too small to measure, and are kept on argument: a member signs while its flush is out, a flush starts before the checks beside it, and a new
journal segment no longer counts as 64 MiB of backlog. Jobs also go to the worker that worked last. That left the wait as it was (6.6 against 6.9 ms), but it caps the
threads, of which bulk creation had grown 96 on one node.

**A rush** is 1,000 inputs in 50 ms. It is counted in inputs, not in time spent, because a starved node's turns look long, and it must not answer that by spinning.
The thread yields as it waits, gives up after 300 µs, and never does it on fewer than eight cores. It costs a busy leader about 0.7 cores.
Letting followers do the same made everything worse (8.0 ms, and 2.7 more cores): they hear one batch a millisecond.

## What was not kept
The three trade-offs ran between two runs of the default, which gave a reader's median of 4.2 and 3.9 ms and a p99 of 7.6 and 6.3 ms. Each is a commit, followed by its undoing.

| Commit | Reader p50, p99 | Nodes' cores (17.5 to 17.7) | Why not |
|---|---|---|---|
| "Try checking receipts only on request" | 4.0, 6.5; receipts 3.9, 6.0 | 17.6 | Nothing to gain, and a lying gateway could fake a number |
| "Try no signature check at the gateway" | 3.8, 6.2 | 16.6 | Any stranger could spoil the leader's batch checks |
| "Try numbering writes on the gateway's word" | 3.8, 7.5 | 16.9 | One forgery makes the batch invalid, which only an election undoes |

The last is the most that any way of taking the leader's check off the path could gain, so the larger design, in which all members skip bad writes alike, was not built.

| Also tried | Result |
|---|---|
| Eight socket threads; socket threads checking up to four signatures in place | Reader p99 7.1 to 7.4 ms against 7.0 |
| Not waiting while another thread checks the same certificate; waking all such waiters at once | 9.5 and 9.7 ms against 9.5 to 9.6 |
| A follower's batch as one job, or in jobs of 32 | A core less, and the same wait |
| glibc's allocator; jemalloc; mimalloc that never purges | 8.2; 9.1; 8.3 to 9.2 ms, against 7.4 to 8.5 |
| tcmalloc, three alternating runs | 7.3 to 7.7 ms against 8.1 to 8.5. A real tenth, but it needs a C++ toolchain and keeps freed memory unless asked |
| jemalloc on huge pages | The median fell from 4.3 to 3.4 ms, p99 hardly, and memory tripled |
| One socket thread on every gateway, as a bound on what Tokio's extra wake-ups cost (no IFMA, the quietest of three passes) | 19.3 cores against 19.8, and reader p99 25 ms against 24 |
| A gateway writing to up to 32 sockets itself, not 4 (the same pass) | 20.1 cores, and 28 ms |
| Whole-program optimisation | The build had not ended after 15 minutes on a busy host |
| Flushing to a small ring of written blocks, with the segment written later (a C sketch, five writers) | A majority's flush 192 µs against 363, for twice the bytes. The check beside it would then be the wait |

## On a slower processor
An older 32-core EPYC without IFMA is simply full: the auction takes 25 of its cores, every stage is about four times as long, and reader p99 was 27 to 32 ms in four runs. One run of 4 s for each change:

| Change | Reader p50, p99 | Three members alone, p50, p99 (4.7, 7.5) |
|---|---|---|
| **Batches up to 4 ms apart, not 2**; up to 8 | 13.6, 24.7; 13.5, 23.0 | |
| **The wakeful thread leaves every signature to a worker** | 13.1, 26.6 | 4.1, 6.6 |
| No rush | 13.6, 48.1 | |
| A follower's jobs of 64; of 8 | 12.7, 25.8 | ; 4.1, 7.0 |
| Eight socket threads; eight generator threads | 17.5, 38.0; 17.4, 39.8 | |
| The data in memory, as a bound on what a better flush could gain | 7.9, 18.6 | 4.4, 7.8 |

When processors are short, certificates take longer, and a cap of 2 ms then keeps three batches in flight, each with its burst of sends. The cap is there for distant members, who now wait 1 ms more on average.
For a while the wakeful thread checked lone signatures itself, which saved 0.6 cores with IFMA and cost nothing there. Here it holds up the core three times as long, so it went.
Against `baseline` on such a host while its own host was short of processors, the auction did [worse than the baseline](baseline.md). The last row is the lead to follow: a flush wakes its thread five times, and on a full host each of those waits.

## What is left
Gateways use half of the processor time: two wake-ups a write, about 80 µs each, of which the signature and the core are a third. The rest is spread thinly over Tokio, TLS and
the kernel, on cold caches, since 70 processes take turns on the same processors. A gateway with a machine of its own would not pay that.

Three members alone wait 1.4 to 2.0 ms at the median. The flush is 0.45 ms of it, the two signature checks 0.6, the wait for a batch 0.3, and four trips through loopback most of the rest.
NATS without a flush does none of the first three, so half of its p99 is below this design's median on this host.
