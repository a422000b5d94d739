# A long run, start-up against size, and upgrading under load

> The upgrade here went one node at a time. That to 0.3.0 does not, since [the protocol between nodes changed](members-face-gateways.md).

[recovery.md](recovery.md) left two things open. Its long run lost the writers' waits, and its start-up times mixed the size of the data with the number of recent IDs.
A third question was whether a network survives its operators upgrading from 0.1.0 one at a time. All of this is a release build of 272d18e.

The first two sections ran on virtual machines whose network runs through tunnels: three members with 4 cores and an 8 GiB data folder each, and the load on a fourth with 8 cores.
Even at 100 writes a second a receipt takes 6 to 7 ms there, so compare these waits only with each other. `workloads/machines.py` ran the nodes, and `keelway bench --url` this file:

```toml
seconds = 468

[[namespaces]]
name = "auction"

[[keys]]
name = "bidders"
of = "auction"
count = 200_000

[[writes]]
name = "bids"
to = "auction"
keys = "bidders"
curve = [[0, 40_000], [390, 40_000], [390.01, 100], [468, 100]]
gateways = 0
connections = 16
```

## The long run

**Memory and p99 are flat after the first minute.** One run: 40,000 writes a second for 390 s, which left 15.7 million entries and 6.8 GiB on each member, and 0.9 GiB free.
All 15,607,800 measured writes were saved, every receipt was checked against the log, and there was no violation and no election.

p50 and p99 are those of the median second. Memory is the most that was resident, sampled every 2 s.

| Seconds | p50 | p99 | Worst second's p99 | Longest wait | Leader, MiB | Followers, MiB |
|---|---|---|---|---|---|---|
| 0 to 60 | 13.7 ms | 28.4 ms | 65 ms | 100 ms | 354 | 316, 331 |
| 60 to 120 | 14.2 | 28.1 | 75 | 97 | 358 | 323, 331 |
| 120 to 180 | 14.1 | 26.2 | 63 | 102 | 370 | 322, 338 |
| 180 to 240 | 14.6 | 29.9 | 88 | 101 | 368 | 327, 338 |
| 240 to 300 | 14.4 | 29.9 | 78 | 105 | 366 | 331, 345 |
| 300 to 360 | 12.3 | 24.5 | 79 | 105 | 362 | 330, 356 |
| 360 to 390 | 12.8 | 26.0 | 49 | 65 | 362 | 328, 341 |
| **The first million** (0 to 23) | 12.4 | 23.3 | 39 | 52 | 240 | 230, 234 |
| **The tenth million** (223 to 248) | 14.1 | 29.4 | 88 | 101 | 360 | 323, 335 |

Over the whole run p50 was 13.7 ms, p99 35 ms and p99.9 60 ms. The leader used 1.5 cores, and a follower about one.

From the first million to the tenth, p50 rises by 14%, p99 by 26%, and memory by 40 to 50%, which is at the limit of a half. The worst second more than doubles.
But the first million is over in 25 s, before even one deadline's worth of IDs has gathered. Memory climbs for about 55 s and then stops:
from the third million (48 to 73 s) to the tenth it rises by 2% at most, and p99 goes from 29.2 to 29.4 ms.

Two short runs of 1 million entries on the same machines had a p99 of 17.0 and 14.5 ms in the median second, against 23.3 for the same stretch of the long run. I did not find out why.
The final read of the long run took 242 s, at about 24 MB/s through a follower.

Run again on `013b9dd`, on other machines of those sizes, it was as flat. The median second's p99 was 19.0 ms in the first minute and 15.6 to 16.9 in the rest, and each minute's worst second 62 to 69 ms.
From the second minute the leader held 304 to 338 MiB, sampled every 20 s. The first million had a p99 of 18.8 ms and the tenth 16.2. All 15,600,000 writes were saved, with no violation.

## Start-up

A follower is killed with SIGKILL and started again. "Ready" is what its status says, and "level" is when it has also applied all that the leader had committed.
To give both sizes equally many recent IDs, each load ends in a trickle of 100 writes a second, and the restarts begin 40 s into it. The restarts at rest come after the final read.
Both followers took turns, and the page cache was left alone. The small size is two networks, but for the last row, which is only the second.

| Median, and range | 1.0 million entries | 15.7 million | Change |
|---|---|---|---|
| At rest: ready, and level at once | 58 ms (40 to 78; 18 starts) | 91 ms (79 to 117; 12 starts) | +57% |
| At rest: memory | 26 MiB | 27 MiB | +2% |
| Trickle, down for 1 s: ready | 61 ms (33 to 99; 12 starts) | 110 ms (72 to 214; 6 starts) | +82% |
| Trickle, down for 1 s: level | 380 ms (116 to 389) | 380 ms (231 to 393) | None, but see below |
| Trickle, down for 1 s: memory | 61 MiB (60 to 69) | 61 MiB (58 to 106) | None |
| Trickle, down for 50 ms: ready; level | 46 ms; 84 ms (6 starts) | 104 ms; 170 ms (6 starts) | +125%; +102% |

**Recent IDs explain the memory in the earlier measurement, but not the time.** A start takes 30 to 60 ms longer with 15.7 times the entries, which is more than half.
[Start-up against size](start-up.md) has the cause and the cure. The two small networks' medians at rest were 74 and 51 ms, so the ratio is rough. Every start was far inside T12's 2 s.
Each follower's first start after the long load was its slowest, at 171 and 214 ms.

**The 380 ms has nothing to do with size.** I first took it for the loading of the keys. But on one host with 6,000 entries, 12 of 15 starts were level in 60 to 80 ms, and the other three,
after 1, 3 and 5 s down, in 350 to 370. The 300 ms between them would fit Raft's resend timer running twice, for 100 and then 200 ms. I did not confirm that. It is why the last row was added.

## Upgrading under load

Six node processes of six operators, with committees of five, were founded with 0.1.0 on one busy host. `keelway bench --url --check-all` loaded them for 60 s:
5,000 writes a second to one namespace through four gateways, 500 to 500 public namespaces, 15 that create their namespace, and 54 live readers.
Meanwhile each node in turn got SIGTERM, and was started with the new build on the same data folder. In every run the busy namespace's leader was also killed twice while the versions were mixed.

| Client | Long absences | Saved | Violations | Longest wait |
|---|---|---|---|---|
| 0.1.0 | One of 25 s | All 330,900 | 0 | 272 ms |
| New | One of 25 s | All 330,900 | 0 | 114 ms |
| 0.1.0 | Two of 16 s, with 1,100 more writes a second of 4 KB | All 396,900 | 0 | 184 ms |
| New | The same | All 396,900 | 0 | 263 ms |

Every reader got every entry, and no node logged a warning.

The first two runs tested less than I meant them to. The absent node's `catch_up_bytes` stayed at 0, because all that it had missed still fitted in the leader's 64 MiB of Raft log.
The large writes push it past that. In each of the last two runs a new node copied 108 MB under a 0.1.0 leader and was level in 1.7 to 1.9 s, and a 0.1.0 node did so under a new leader in 2.6 to 2.7 s.

Not tried across versions: trims, deletions, moves, and going back to 0.1.0.
