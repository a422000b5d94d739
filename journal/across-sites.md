# Across machines and sites

> The windows and deputies in these runs were replaced in 0.3.0 by [credit](credit.md) and by [members that face gateways](members-face-gateways.md).

Everything before this was measured on one host. The first runs over separate machines kept every promise, and showed two faults of speed that loopback had hidden.
One was gateways' windows, and the other [the leader's fan-out](fan-out.md). [The last section](#with-both-mended) has the runs after both were mended.

## The machines

Virtual machines on AMD EPYC (family 26, with IFMA) and 4 GiB a core. **Their network runs through tunnels.** A round trip with no added delay takes about 2 ms.
A machine's tunnel uses at most one of its cores, and was full at about 450 MB/s or 18,000 packets a second, past which it dropped packets. Other tenants took
up to 1.4 cores of a machine at times. So these are figures for a slow, jittery network, and single runs unless a row says otherwise.

| | Nodes ran on | Load came from |
|---|---|---|
| Tidewell, T3 | 15 machines of 8 cores, five in each of three sites with round trips of 20, 28 and 35 ms | one 8-core machine in each site, through that site's nodes |
| T13 | 5 to 40 machines of 2 cores, one node each, with no delay | one or three of those load machines |

The load machines' clocks were set together before each run, and had drifted by at most 2.1 ms after it. Receipts are timed on one clock.

## Tidewell

1,200 node processes, 70 operators, 30,000 apps and 4 million namespaces. For 60 s the auction took 40,000 bids/s from 200,000 keys over 10,000 connections to 51 gateways,
beside 500 writes/s to the quiet namespaces and 10,000 subscribers. The largest operator's 77 nodes were killed half way. **No run broke a promise.**

| Run | Build | The auction's readers | Bids saved of 2,400,000 | Receipt p50, p99, longest | Reader p50, p99 | Quiet writes' p99 |
|---|---|---|---|---|---|---|
| 1 | before | 20, as in the workload | all | 211 ms, 11.9 s, 16.3 s | 346 ms, 16.0 s | 385 ms |
| 2 | before | 20, behind three nodes | all but 6,754, which ended `unknown` | 1.8 s, 24.7 s, endless | 35 s, 82 s | 570 ms |
| 3 | before | 3 | all | 263 ms, 20.1 s, 24.7 s | 282 ms, 20.1 s | 237 ms |
| 4 | trial floor | 3 | all | 62, 145, 565 ms | 62, 175 ms | 176 ms |
| 5 | `c5275db` | 3 | all | 79, 255, 764 ms | 82, 306 ms | 208 ms |
| 6 | `c5275db` | 20, as in the workload | 2,190,820, or 27,800 a second. The rest were not saved, with outcomes such as `unknown: the node is busy` | 4.6 s, endless, endless | 36 s, endless | 852 ms |

**So those builds held Tidewell with three full readers, and not with the workload's twenty.**

"Before" is the build just ahead of `beb7c60`. Runs 3 and 6 reused the network of the run before, with the killed nodes restarted and 4 million more namespaces.
Each run's auction had another leader, which also moves the figures: in runs 1, 3 and 4 it was in the most central site, and in run 6 in the farthest. So runs 1 and 6 do not show
whether the mend helps or harms a leader whose network is full. In run 6 two of the delays were lifted 20 s after the last answer, while readers were still catching up.

Creating the 4 million took 33 to 53 s with the delays on. Run 1's were made before the delays, in 68 s, beside other work at low priority. At rest after that, the 1,200 nodes
used 0.82 cores in all, 42 MiB resident each (26 MiB with shared pages divided), and 19 GB of disk. The run took that to 25 GB.

| Changes of leader under load | Run 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Elections because the link to the leader broke | 65 | 65 | 35 | 65 | 65 | 37 |
| Elections because a leader went silent | 0 | 0 | 0 | 0 | 0 | 0 |
| Handovers to even out the leaders | 24 | 18 | 3 or more | 18 | 16 | 5 or more |

The killed nodes led 65 committees in a new network, so none of those elections was needless, even in overload. Their own counts died with them.
The auction's leader was never among them, so these runs say little about T5 between sites.

### Wrong guess: it is all the leader's bandwidth

In run 1 the leader's machine sent 450 MB/s, its tunnel used all of its core, and it dropped 23,000 packets. A private namespace's pages go from the leader straight to each node
that has a reader, and so do a public one's up to 32 nodes. At this rate each copy is about 19 MB/s, and there were 24. I took that for the whole cause, and put the readers behind three nodes.

**That was worse.** Seven copies should have come to about 8 GB, and the leader sent 18.5 GB, with 6% sent again on its busier connections. Most went over the links for ranges: a reader that misses
a live page fetches it from the leader, each for itself, which takes more of the bandwidth whose lack made it fall behind. So **slow readers do touch writers once the leader's network is the limit**.
[Deputies](fan-out.md) came of this.

### Gateways' windows starved

With three readers the leader sent only 120 MB/s. The median stayed near 200 ms, yet the p99 rose by 0.7 s each second, and the backlog went only when the load ended. The busiest gateways
had held back about 90% of their writes. A [window](overload.md) shrank whenever an answer took 10 ms longer than the fastest, which on this network is nearly always. It then sat at 128 writes,
or about 700 a second at these waits, and a gateway with a hot bidder needs several times that.

A trial that only raised the floor with distance, by 128 for each 10 ms of the quickest answer, took the p99 from 20 s to 145 ms (run 4). `c5275db` is the mend that was kept: its floor follows the round's length,
and a window that has held writes for 2 s grows until the leader says that it is busy.

## T3

`three-sites` on 195 nodes with 100,000 quiet namespaces: 40,000 bids/s with two spikes to 80,000. The target is a p99 of 80 ms for receipts and 100 ms for readers. **It is missed.**
Every bid was saved in every run, with no violation.

| Build | Readers | The leader's round trips | Receipt p50, p99, worst second | Reader p50, p99, worst second |
|---|---|---|---|---|
| before | 20 | 20, 35 ms | 103 ms, 2.2 s, 4.1 s | 130 ms, 3.0 s, 4.1 s |
| `29934d1` | 20 | 28, 35 ms | 613 ms, 8.4 s, 16 s | 19 s, 38 s, 41 s |
| before | 3 | 20, 35 ms | 53, 123, 171 ms | 55, 185, 777 ms |
| `29934d1` | 3 | 28, 35 ms | 115 ms, 1.8 s, 2.6 s | 4.4 s, 17 s, 18 s |
| `29934d1` | 3 | 28, 35 ms | 79, 445, 805 ms | 78 ms, 2.1 s, 2.3 s |
| `29934d1` | 3 | 28, 35 ms | 73, 156, 299 ms | 72, 322, 496 ms |

The later build's runs are worse, and I do not know how much of that is the build. All four of its leaders fell in the farthest site, and its first run with three readers began seconds after
the whole network had been restarted, which was followed by 162 handovers and one needless election. The builds were not alternated. In the best run the p99 between spikes was about 90 ms.

With 20 readers a spike asks about 900 MB/s of the leader, twice what its tunnel carries. With three, the tunnel already used 0.85 to 0.92 of its core at 40,000 bids/s.

## T13

`spread` on the earlier build, for 10 s a rate, with 3 members and every node a gateway. Each figure is the best of a coarse ladder of rates, mostly one run a step. No run broke a promise, and no leader was taken for silent.

| Hosts | Highest rate with p99 under 50 ms (and the next step's p99) | Of linear | Most saved a second, 10,000 namespaces | Of linear | The same with 250 namespaces a host | Of linear |
|---|---|---|---|---|---|---|
| 5 | 3,000 (4,000: 70 ms) | | 17,700 | | 24,700 | |
| 10 | 7,000 (8,000: 58 ms) | 117% | 41,600 | 118% | 52,200 | 106% |
| 20 | 15,000 (18,000: 62 ms) | 125% | at least 70,900 | 100% | 83,900 | 85% |
| 40 | 24,000 (30,000: 57 ms) | 100% | 135,700 | 96% | 135,700 | 69% |

**The target of 80% is met for the committed workload, which flatters it.** Its 10,000 namespaces are a heavier burden on five hosts than on forty: each of five holds 6,000, more than the 4,096 that may
stay awake. With the same number for each host, the saturation rate at 40 hosts is 69% of linear, which misses. The rate under 50 ms is then 24,000 against something under 4,000 (p99 54 ms), so above 75%.
The steps are a quarter to a third apart, so these shares are rough. The saturation rate counts until the last receipt, where p99 was 0.4 to 5.6 s.

- **The hosts were full, and less than half of that was the node.** At 150,000/s on 40 hosts each had 1.7 to 2.0 cores busy: 0.8 to 0.9 in the node, 0.3 in the tunnel, 0.2 to 0.4 stolen, and the rest in the kernel and the machine's own services.
- **Leadership is uneven.** There are 64 committees for 40 hosts, so 24 lead two and 16 lead one. Five hosts have the same ratio, with 8 committees.
- **The likely loss is in smaller messages.** A gateway's writes are split among 40 leaders and not 5. I did not count messages to prove it.
- **`io_threads = 1`** took the p99 at 30,000/s on 40 hosts from 57 to 49 ms, and the saturation rate from 135,700 to 123,200.
- **Past saturation the rate falls.** Five hosts saved 8,400/s when offered 40,000, and 33,000 writes ended `unknown`. Twenty saved 55,000/s when offered 105,000. That was before the windows were mended, and I have not measured it since.

## T11

`crowd` with 200,000 connections following 10 entries/s for 20 s, on `29934d1`, 195 nodes and the 15 machines, with no delays. Each machine's readers dialled its own 13 nodes, since the tunnels
could not carry 2 million packets a second. Clocks agreed within 0.7 ms after the first run. Every reader got every entry, with no violation. **The p99 of 100 ms is missed.**

| Run | Reader p50 | p99 | Worst second |
|---|---|---|---|
| 1 | 85 ms | 258 ms | 777 ms |
| 2 | 108 ms | 2.4 s | 3.9 s |
| 3 | 131 ms | 4.0 s | 5.2 s |

In the first run nodes and readers together used 4.2 to 5.7 of each machine's 8 cores. I did not find out why the later runs were slower.

## With both mended

`013b9dd`, on a new set of machines of the same sizes, with a new network for each run of Tidewell and T3. Clocks agreed within 1 ms afterwards. Every write was saved, and no run broke a promise.
T3's three runs are [with the deputies' figures](fan-out.md#measured).

**Tidewell, with its twenty readers,** ran once. This time the auction's leader was among the 77 nodes that were killed. Creating the 4 million took 35 s.

| ms | p50 | p99 | Longest |
|---|---|---|---|
| Bids' receipts | 66 | 519 | 1,199 |
| The auction's readers | 72 | 1,774 | 4,065 |
| Quiet writes | 89 | 273 | 2,042 |
| Their subscribers | 68 | 266 | 1,235 |

The tail is the failure's. In 56 of the 60 seconds the receipts' p99 was 70 to 190 ms, and readers took nine seconds to catch up. The kills were spread over 0.5 s, and took gateways and deputies too.
A longest wait of 1.2 s is far past T5's 100 ms and four round trips, and I did not trace it. There were 66 elections, each because the link to a leader broke.

**T11,** three runs of 200,000 connections: reader p50 64 to 73 ms, and p99 212, 215 and 1,042 ms. It is still missed. A median of that size says that handing one entry to a machine's 13,000 sockets, and reading it
there, takes most of the 100 ms between entries. The readers' process used 2.6 of its machine's 8 cores.

**T13,** with 250 namespaces for each host, 10 s a rate and one run of each:

| Hosts | p99 at each rate | Saved a second when offered more |
|---|---|---|
| 5 | 4,000: 21 ms. 5,000: 35 ms. 6,000: 51 ms. 16,000: 161 ms | 24,000: 21,600. 32,000: 13,400. 44,000: 18,900 |
| 40 | 24,000: 35 ms. 32,000: 39 ms. 40,000: 57 ms. 48,000: 69 ms | 130,000: 120,000. 160,000: 126,200. 220,000: 111,500 |

Under 50 ms that is 80% of linear by the steps, and 78% between them. At saturation it is 73%. So T13 is just missed. Past saturation the rate, counted to the last receipt, still falls, but no write now ends `unknown`.
