# The write path's speed

[Following a bid](following-a-bid.md) takes the story on from here.

## Where the time goes
Temporary timers in the leader and one follower, at 40,000 writes/s on three members, on 18 cores of a busy host
with AVX-512 IFMA. Medians in µs:

| Stage | First version | With the first changes below |
|---|---|---|
| The leader's signature check, from arrival to result | 292 | not timed again |
| The gap between batches, of which a write waits half | 525 | 495 |
| From a batch to its certificate | 1,036 | 905 |
| … of which a follower's check | 443 | 350 |
| … and beside that, its flush | 273 | 248 |
| The client's whole wait | 2,291 | 2,053 |

No stage dominates. Waking a thread whose processor has gone idle takes 50 to 95 µs in these virtual machines (from
`schedstat`), and a bid that goes through a gateway to a reader wakes about twelve. That is a millisecond before any work.
At the auction's full size the profile is flat: 35% kernel, about 15% signature arithmetic, 6% copying, 4% SHA-256.

## What helped
**Sharing small batches among workers.** A batch went to one worker unless it had over 128 signatures. On a processor without IFMA
that is a 3 ms job, during which a larger batch gathers, and the wait settles high. Three members, 40,000/s, 32 cores without IFMA, one run each:

| Signatures for each job | p50 | p99 | Nodes' cores |
|---|---|---|---|
| 128 | 10.5 ms | 17.7 ms | 4.6 |
| 8 | 4.0 ms | 6.8 ms | 7.7 |

With IFMA the same change took p99 from 4.8 to 4.2 ms. The setting is now 16: 8 cost 15% more processor time for no gain, and 32 was no worse at the auction's full size.

**Compiling the arithmetic in one piece.** The IFMA code is generic, so it is compiled inside `keelway-format`. In an incremental build a
signature cost about 40 µs in a batch, against 8.5. A first profile made with such a build was worthless. The crate now has one code unit in every profile.

**A head start for first leaders.** The order in which nodes started picked the leaders, and balancing then moved 56 to 59 of 128 in the middle of a run. It now moves 0 or 1.

## Pacing
| Gap between batches while one is in flight | Three members, p99 | Host |
|---|---|---|
| 100 µs, 500 µs, 1 ms | 17.2, 17.7, 18.3 ms | no IFMA, before batches were shared |
| At most 300 µs | 4.0 ms | IFMA |
| Half the time to a certificate | 3.7 ms | IFMA |

On a quiet IFMA host, the auction on 200 nodes (10 s, no quiet namespaces, one run each) then showed that wider is better still:

| Gap, as a share of the time to a certificate | Zeros ahead of flushes | Reader p99 | Nodes' cores | Disk, MiB/s | Three members alone, p99 |
|---|---|---|---|---|---|
| 1/2 | yes | 7.5 ms | 17.7 | 316 | 3.3 ms |
| 1/2 | no | 7.0 ms | 17.4 | 114 | 2.6 ms |
| 5/6 | yes | 6.1 ms | 16.1 | 253 | 2.4 ms |
| **5/6** | **no** | 6.7 ms | 16.0 | 107 | 2.6 ms |
| 1 | no | | | | 2.8 ms |

The row with zeros is quickest here, but sits near the disk's limit, where [the tail was far worse](flushes.md).

Cutting batches at once does not help: each costs every member a flush and a signature, and the leader a send to each gateway and
reader, and flushes that queue are merged anyway. A share of the recent time to a certificate keeps one or two batches in flight whether that time is set by
the disk, the processor or the distance between sites, and needs no setting. It was capped at 2 ms, and is now [at 4](following-a-bid.md). A write to an idle committee never waits.

## Trade-offs
The auction on 200 nodes and 32 cores without IFMA, 5 s runs, one each. That host was out of processor time (24 cores busy, and waiting for its own host),
and the default gave 54 and 269 ms in two runs, so only large differences count.

| Change | Reader p50 | Reader p99 | Nodes' cores |
|---|---|---|---|
| None | 19.5, 38.7 ms | 54, 269 ms | 19.3, 20.1 |
| Three members, not five | 9.3 ms | 22 ms | 19.6 |
| No signature check at the gateway | 17.4 ms | 41 ms | 18.8 |
| Batches twice as far apart | 24.3 ms | 54 ms | 19.4 |
| Eight socket threads, not four | 27.9 ms | 81 ms | 19.6 |
| No zeros written ahead of flushes | 20.9 ms | 59 ms | 20.2 |

Five members stay the default: with three, two operators down stall thousands of namespaces. The gateway's check stays: dropping it saves
about 5%, and would let any stranger spoil the leader's batches. These variants were one-line settings in a build that was not kept.

## Wrong guesses
- **"Tokio wakes a second thread for every message, so give each thread its own runtime."** It does, but one runtime also lets a thread that is
  awake take the next event. On 100 nodes at 20,000/s, separate runtimes used 10.2 to 10.5 cores against 9.6 to 9.8, and the median rose by 0.3 ms.
  The commit is "Try a runtime for each socket thread".
- **"The scheduler stacks threads, so pin them."** Pinning each thread took p99 from 9.0 to 14.1 ms. A set of cores for each process gave 6.7, which is an
  operator's choice. Asking for 100 µs time slices changed nothing.
- **"The disk is the limit."** With the data in memory, p99 went from 17.7 to 17.4 ms before batches were shared, and from 4.2 to 3.6 ms after.
- **"The leader stalls on cache misses, so fetch each job's writes ahead."** The misses moved and the peak did not: 223,000/s against 247,000/s.

## The peak
At 64 bytes the leader's one thread is full at about 250,000 writes/s, 4 µs each. Its profile is spread over the policy's table (the largest, 12%), copying, the
gateway's table of open requests, SHA-256 for leaves and receipts, and the table of IDs. Signatures take another 2.2 cores on workers, and are not the limit.
At 256 bytes an entry is 418 bytes on each of three members, so 250,000/s would also take 313 MB/s of a disk that gives about 330.

Three designs were then tried against that thread, at 200,000 writes/s of 64 bytes, one run each:

| | The leader's core | p99 |
|---|---|---|
| As it was | 0.89 cores | 49 ms |
| Fetching rights and IDs for 64 writes together, so that their cache misses overlap | 0.82 | 31 ms |
| And the gateway's records likewise (not kept) | 0.80 | 53 ms |
| And all turns on one thread | 0.76 | 23 ms |

That is 3.6 µs a write at 250,000/s, where the thread is still full. Making the batch is 1.6 µs of it, and the gateway's part, which a leader pays only for its own clients, about 1.
Twelve checkers in place of eight changed nothing. The followers' cores are under half full. Going much further means moving the gateway's part to another thread, and so giving up
the one state machine that the simulator runs.
