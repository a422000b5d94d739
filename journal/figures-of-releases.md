# The figures of each release

These are the runs by which releases 0.2.0 to 0.5.0 were judged, with the targets that each met and missed.
Hosts differ and drift, so compare only what ran in turn. [The manual](../docs/performance.md) has the present figures.

## 0.3.0 beside 0.2.0: the method

- **Host:** one 32-core AMD EPYC virtual machine **without** AVX-512 IFMA, running nothing else. Every node is a process on it, and so is the load.
  Its speed drifts, so compare only what ran in turn. Other tenants took 0.1 to 0.3 of a core in 0.2.0's runs, and 0.1 to 0.5 in 0.3.0's.
- **Builds:** release builds of 0.3.0 (`514c7d1`) and 0.2.0 (`a8c4829`), taking turns. Each ran its own `keelway bench`, and so its own client.
- **Settings:** the defaults: real flushes, TLS between nodes, every member checking every signature, and clients checking receipts.
  Clients connect over loopback without TLS, and those of one process share a cache of checked certificates.
- **Load:** open loop, so a wait runs from the intended send time. Payloads are 256 bytes unless a row says otherwise, and the seed is new each time.
  The warm-up is not counted. Every answer was checked against the final log, and no run broke a promise.
- A range is of three runs. A single figure is one run. Workloads are files in [`workloads/`](../docs/benchmarks.md).

## The auction

`keelway bench workloads/auction.toml --seconds 10`: 40,000 bids a second from 200,000 keys, over 10,000 connections to 50 gateways.
There are 200 nodes, five members, 20 full readers and a million quiet namespaces.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| Send to reader: p50 in ms | 12 to 16 | 23 to 43 |
| Send to reader: p99 | 22 to 32 | **59 to 131** |
| Send to reader: the worst second's p99 | 25 to 36 | 75 to 170 |
| Send to receipt: p99 | 21 to 33 | 60 to 140 |
| Cores of all nodes | 20.1 to 20.5 | 19.9 to 20.9 |
| Cores of the busiest node | 3.9 to 4.2 | 2.2 to 2.6 |

**On one full host 0.3.0 is slower than 0.2.0.** A bid passes through one more node, and each node waits for a processor, since the load takes 4.5 cores too.
The two worse runs of 0.3.0 are those in which other tenants took the most. On another 32-core host, with IFMA, the reader's p99 was 35 to 39 ms (`c7b2ab3`) and that of 0.2.0 was 20, in three turns.

## Light load and overload

| Work | | 0.2.0 | 0.3.0 |
|---|---|---|---|
| 50 writes a second to one namespace, through 4 gateways of 12 nodes | p50; p99 in ms | 2.3 to 2.6; 3.1 to 3.9 | 2.4 to 2.7; 3.3 to 4.2 |
| `bench auction --nodes 3 --gateways 0 --readers 0 --seconds 6` | p50; p99 in ms | 3.7 to 4.2; 6.0 to 7.0 | 4.3 to 4.8; 7.4 to 8.0 |
| `herd`: 500,000 writes within a second | Longest wait in s | 5.9 to 6.3 | 5.4 to 5.9 |
| | Neighbours' p99 in ms | 116 to 138 | 137 to 215 |
| `impatient-herd` | Longest wait in s | | 9.3 to 10.4 |
| | Neighbours' p99 in ms | | 167 to 184 |
| `overload`, with its flood of 400,000 a second at 64 bytes cut to 4 s | p99 in s | 5.6 to 6.9 | 5.1 to 5.9 |
| | Neighbours' worst second's p99 in ms, against 5 to 12 before the flood | 87 to 103 | 135 to 194 |
| | Requests for each write | | 1.03 |

Every write was saved, and no leader was deposed. The next rows are one run each, of slightly earlier builds of 0.3.0, and with fewer quiet namespaces.

| Work | | 0.2.0 | 0.3.0 |
|---|---|---|---|
| `flooders` for 10 s | p99 of revocations; of bids, in ms | 121; 274 | 89; 184 |
| `restless-crowd` for 18 s, with no reconnection | The crowd's p50; p99 in s | 28; 50 | 0.37; 7.5 |
| `wake-up` | The last namespace's wait; the bids' longest, in s | 11.0; 10.8 | 11.3; 12.5 |
| `lose-all` for 24 s | From the order to restart to the last receipt, in s | 13 | 12 |

All of these saved every write too. `wake-up` fills every processor, and in it 0.3.0 deposed 7 leaders that had gone silent, where 0.2.0 deposed none.
The whole `overload-spread` sends more than this host can save in the 35 s that its clients wait: 1.5 million writes got no answer.

## Against the targets

| | Work | Target | Measured | |
|---|---|---|---|---|
| T1 | 40,000/s on three members | Half of the p99 of NATS without flush | 7.4 to 8.0 ms. NATS was not run again | not measured |
| T2 | `auction` | Half of 0.2.0's p99; 8 cores, and 2 for the leader | As above | missed |
| T6 | `impatient-herd` | All saved, within 1.2 times what the highest rate allows; neighbours' p99 25 ms | All saved, in 1.7 times a patient herd's time | missed |
| T7 | `flooders` | A revocation within twice an ordinary write; honest p99 within 1.5 times normal | Revocations were quicker than bids. The bids' p99 was 184 ms, against 60 to 140 | the second is not shown |
| T11 | `restless-crowd` | p99 50 ms, and 500 ms in a burst | 126 to 174 ms before the first burst, and 9.5 s in the worst second | missed |
| T15 | `overload` | Level goodput; 1.5 requests a write; neighbours within 3 times normal | As above. The highest rate was not measured | missed for neighbours |
| T16 | `wake-up` | All within 1 s; bids within twice normal | As above | missed |
| T17 | `lose-all` | Every write saved; waits normal within 5 s | All saved, but the backlog lasted as long as the load | the second is missed |

[The journal](overload-on-credit.md) says what was tried for each.

## Figures of 0.2.0

The next six sections were measured on 0.2.0 (`013b9dd`). Its host had IFMA, so these figures cannot be compared with those above.
Those marked † are from a slower hour. Separate machines were virtual machines with a round trip of 1 to 2 ms and about 450 MB/s each.

## Beside the baseline

The [`baseline` commit](baseline.md), which has the commands, took turns with this one. Each ran its own load generator,
and [part of the auction's gain is the generator's](following-a-bid.md).

| ms | `baseline` | 0.2.0 |
|---|---|---|
| The auction: reader p50; p99 | 2.4 to 3.3; 6.1 to 12.9 | 2.6 to 3.3; 4.2 to 5.6 |
| 40,000/s on three nodes for 10 s: p99 | 2.4 to 5.5 | 2.0 to 2.5 |
| 200,000/s on three nodes for 5 s: p50; p99 | 6.1 to 7.6; 40 to 48 | 9.1 to 10.8; 22 to 29 |
| Longest wait at 40,000/s on 20 nodes, leader killed | 20 to 23 | 29 to 36 |
| The same, frozen | 458 to 494 | 346 to 349 |

## Beside NATS JetStream and etcd

[`peers/compare.py`](../peers/README.md) with `--seconds 5`: three replicas, clients on the leader, and the systems taking turns on the same cores.
NATS 2.15.1 and etcd 3.5.30 check no signatures and use no TLS.

![p99 against rate](p99.svg)

| p99 in ms, at | 1,000/s | 10,000/s | 40,000/s | 100,000/s | 200,000/s | 250,000/s |
|---|---|---|---|---|---|---|
| Keelway | 1.7 to 2.2 | 1.8 to 1.9 | 2.0 to 2.4 | 3.6 to 5.2 | 21 to 34 | 133 to 369 |
| NATS with flush, atomic batches | 1.8 to 2.2 | 9.4 to 11 | 18 to 25 | 31 to 58 | not held | |
| etcd | 1.3 to 1.5 | 2.9 to 3.3 | 22 to 30 | not held | | |
| NATS **without** flush, the better of single messages and atomic batches | 0.7 to 0.8 | 0.8 to 1.0 | 2.8 to 3.4 | 4.3 to 7.8 | 11 to 313 | 997 to 1,830 |

Up to 100,000/s, NATS without a flush has the lower median: 0.4 ms against 1.5 at 40,000/s.
For 30 s at 200,000/s, Keelway's p99 was 28 to 31 ms, and that of NATS without a flush 16 to 242.

When the leader was killed, at 1,000/s, etcd stopped for 1.0 to 1.9 s and NATS for 4.6 to 6.1 s. When it was frozen they stopped for 0.9 to 1.7 s and 5.0 to 5.4 s.

## 0.2.0 against its own targets

| | Work | Target | Measured | |
|---|---|---|---|---|
| T4 | One namespace for 30 s with p99 under 50 ms | 250,000/s, and twice NATS's without flush; 400,000/s at 64 bytes | 200,000/s, and 150,000/s on five members † (36 ms). At 64 bytes † 250,000/s was not held, and 13% went unsaved | missed |
| T5 | `kill-leader` †, `freeze-leader` † | Longest wait 100 ms killed, 500 ms frozen, plus four round trips; no needless election | 85 ms; 423 ms. The auctions above had no change of leader. Across sites, with 76 more nodes killed: 1.2 s | met in one site |
| T8 | An idle namespace | No CPU or traffic; 100 bytes a replica | 3.6 million more replicas cost a node 35 MiB, or 10 bytes each. At rest, nodes only [ask after each other](scale.md#what-an-idle-namespace-costs): 0.0006 cores each in T10 | met |
| T9 | Creating namespaces, in the set-ups of `auction`, `tidewell` and `idle`; `cold` | 50,000/s; a cold write within 1.5 times a warm one | 85,000 to 99,000/s, and 46,000 to 56,000/s on 1,200 nodes; at most 1.2 times, at the median and at p99 | met, but for that 46,000 |
| T10 | `idle`: 1,200 nodes with 4 million namespaces | One core in all; 30 MiB each | 0.72 cores; 24 MiB of its own, and 41 with the program's shared pages | met, but for shared pages |
| T11 | `catch-up` †; `crowd` | 1 million entries/s; 50,000 connections at p99 100 ms, and 200,000 over several hosts | 1.6 million/s; 124 ms to 1.8 s; 212 ms to 1.0 s on 15 machines | crowds missed |
| T12 | `recovery` † | Serves within 2 s with 10 GB; rebuilt at 100 MB/s with p99 within twice normal | 0.19 s; 10 GB in 68 s, with the median second's p99 up from 3.6 to 6.5 ms and the worst at 73 | met, but for single seconds |
| T13 | `spread` with 250 namespaces a machine, from 5 machines to 40 | 80% of linear | With p99 under 50 ms, 5,000 and 32,000/s: 80%. At most, 21,600 and 126,200/s: 73% | missed narrowly |
| T14 | One client | See below | | met, but for asyncio's reading |

## Size and time

| | |
|---|---|
| `tidewell` on this host: 1,200 nodes, 4 million namespaces, and 77 nodes killed in mid-auction | Every write saved. Reader p50 35 ms and p99 1.1 s, on a full host. Away from the failure, most seconds' p99 was 50 to 120 ms |
| 40,000/s for 390 s on three machines | The median second's p99 was 19 ms in the first minute and 16 to 17 in the rest. From then on the leader held 304 to 338 MiB |
| Processor time for a write, over 12 nodes † | 2.5 ms at 1,000/s, and 0.37 ms at 40,000/s |
| Writes spread over 100,000 namespaces † | 40,000/s at p99 96 ms, with the disk at its limit, 359 MiB/s |
| Bids beside a burst of 170 MB in large messages (`large`) † | p99 13 ms in the worst second |

[`workloads/growth.py`](../docs/benchmarks.md), as medians:

| | 400,000 namespaces | 4 million | 1 million entries | 10 million |
|---|---|---|---|---|
| A cold write's p99, p99.9 in ms | 4.9, 6.7 | 6.1, 9.2 | 4.7, 6.7 | 5.4, 6.6 |
| A warm one's | 4.0, 5.8 | 4.8, 8.2 | 3.9, 5.9 | 4.3, 5.9 |
| A node's memory in MiB | 112 | 147 | 115 | 119 |
| From launch to ready under load, in ms | 47 | 50 | 48 | 47 |
| Of which [recovering the disk](start-up.md) | 23 | 36 | 21 | 22 |

## One client

Against `keelway dev`, which has three nodes †. Writes are pipelined and in order.

| Client | Writes/s | Target | Entries read/s (target 200,000) | Command |
|---|---|---|---|---|
| Rust | 162,000 | 100,000 | 1,500,000 | `cargo run --release -p keelway-client --example speed -- URL` |
| Command line | 193,000 | 100,000 | 770,000 | `write --lines` and `read`, 500,000 lines of 100 bytes |
| Python, from a debug wheel | 85,000 | 50,000 | 450,000 | `sdk/python/examples/speed.py URL NETWORK` |
| Python with asyncio | 77,000 | 50,000 | 193,000 | the same |
| TypeScript in Node 20, 100 bytes | 19,700 | 15,000 | 225,000 to 236,000 | `node dist/examples/speed.js` in `sdk/typescript` |

One `keelway write` takes 10 ms, against a target of 20. [The journal](http-api.md) has HTTP's times, which were taken on a busy host.

## Signatures

`cargo run --release -p keelway-format --example signature_speed`, in µs for each signature.

| Batch of | 1 | 8 | 32 | 512 | Signing |
|---|---|---|---|---|---|
| With IFMA | 15 | 8.4 | 5.5 | 3.9 | 15 |
| With AVX2, on another host and an earlier build of the same code | 46 | 26 | 25 | 20 | 21 |

## 0.5.0 beside 0.4.0

Release builds of each ran `keelway bench` three times, in turn, on a 32-core AMD EPYC virtual machine without IFMA. Every run saved every write, and every promise held.
Each release used its own load generator, client and workload files, so a gain includes theirs. Only 0.5.0's auctions had a closing time.
Its bidders could also move to other gateways, except in `three-sites.toml` and with `--stay`. 0.4.0 is `f817d15`.
The waits are in ms, from send to reader unless marked otherwise, and each cell has the runs in order.

### The auction, a crowd and light load

0.5.0 is `844a716` here. The host was busy: in rounds of 107 to 138 s, other tenants took 34, 7 and 213 core-seconds from 0.4.0, and 142, 481 and 89 from 0.5.0.
Each release's worst auction is of the round in which they took the most.

| Work | Release | p50 | p99 | Worst second's p99 | Receipt's p99 | Cores of all nodes |
|---|---|---|---|---|---|---|
| `auction.toml --seconds 10`, with 50,000 quiet namespaces | 0.4.0 | 33, 33, 230 | 79, 79, 2,357 | 91, 113, 2,644 | 78, 90, 2,410 | 21.1, 20.9, 17.1 |
| | 0.5.0 | 25, 165, 19 | 58, 1,220, 34 | 74, 1,639, 45 | 59, 622, 36 | 13.6, 12.6, 14.0 |
| The same with `--stay` | 0.5.0 | 19, 97, 18 | 38, 1,300, 32 | 45, 1,697, 42 | 38, 573, 32 | 15.3, 13.1, 15.7 |
| `restless-crowd.toml --seconds 15` | 0.4.0 | 2,556, 2,509, 1,375 | 13,631, 12,993, 9,880 | 14,336, 13,894, 10,625 | 298, 236, 100 | 14.7, 13.4, 13.6 |
| | 0.5.0 | 245, 2,043, 313 | 1,558, 8,946, 2,503 | 1,757, 10,813, 3,092 | 66, 251, 86 | 9.4, 9.4, 9.5 |
| `auction --rate 50 --bidders 100 --members 3 --gateways 4 --seconds 10` | 0.4.0 | 2.7, 2.7, 3.1 | 3.8, 3.6, 6.5 | 4.3, 4.2, 8.4 | 3.7, 3.4, 6.3 | 0.2, 0.2, 0.3 |
| | 0.5.0 | 3.6, 4.0, 3.9 | 5.0, 5.9, 10.4 | 5.4, 6.4, 45 | 4.8, 5.7, 9.9 | 0.3, 0.3, 0.3 |

**At light load 0.5.0, with its closing time, is about 1 ms slower at the median.**

### Three sites, high rates and many namespaces

0.5.0 is `aaf005b` here, on a fresh machine of the same kind. In rounds of 167 to 368 s, other tenants took 4, 11 and 44 core-seconds from 0.4.0, and 5, 1 and 61 from 0.5.0.

| Work | Release | p50 | p99 | Worst second's p99 | Receipt's p99 | Cores of all nodes |
|---|---|---|---|---|---|---|
| `three-sites.toml --seconds 10`, with 75 nodes and 50,000 quiet namespaces | 0.4.0 | 107, 154, 100 | 1,084, 1,726, 1,253 | 1,257, 1,932, 1,393 | 897, 1,725, 626 | 20.2, 19.7, 20.0 |
| | 0.5.0 | 50, 51, 58 | 123, 127, 153 | 142, 143, 171 | 123, 123, 143 | 13.9, 14.1, 14.3 |
| `auction --rate 200000 --payload 64 --members 3 --gateways 4 --seconds 5` | 0.4.0 | 1,430, 1,593, 1,793 | 2,826, 3,207, 2,707 | 2,841, 3,226, 2,726 | 2,824, 3,207, 2,699 | 21.7, 21.4, 21.3 |
| | 0.5.0 | 30, 30, 31 | 48, 47, 48 | 52, 49, 50 | 46, 44, 46 | 12.2, 12.0, 12.0 |
| The same with `--rate 300000` | 0.4.0 | 5,063, 4,940, 4,657 | 9,200, 9,257, 8,225 | 9,986, 9,896, 9,167 | 9,216, 9,273, 8,229 | 21.9, 21.8, 21.8 |
| | 0.5.0 | 49, 400, 95 | 75, 653, 658 | 83, 689, 671 | 72, 154, 81 | 16.8, 16.6, 17.5 |
| `spread.toml --seconds 6`, to the receipt | 0.4.0 | 205, 499, 367 | 1,519, 2,249, 2,623 | 1,769, 2,691, 3,308 | | 23.2, 22.9, 23.1 |
| | 0.5.0 | 28, 26, 34 | 73, 76, 91 | 88, 94, 103 | | 22.6, 22.3, 21.5 |
| `wake-up.toml`, with 100,000 quiet namespaces: the bids | 0.4.0 | 546, 537, 825 | 11,788, 9,134, 11,125 | 12,427, 9,945, 12,009 | 11,870, 9,421, 11,239 | 24.8, 23.8, 24.7 |
| | 0.5.0 | 92, 125, 147 | 8,286, 7,586, 8,880 | 8,913, 8,176, 9,404 | 8,487, 7,782, 8,716 | 17.6, 17.4, 17.5 |
| `tidewell.toml --seconds 20`: the bids, in one run | 0.5.0 | 1,603 | 10,314 | 11,854 | 7,299 | 20.6 |

At both high rates 0.4.0 saved 131,000 to 146,000 writes a second. 0.5.0 saved 199,000, and 297,000 to 298,000.
In `wake-up.toml` the longest wait of a sleeping namespace was 11.7, 8.7 and 12.4 s in 0.4.0, with 12, 3 and 1 elections. In 0.5.0 it was 8.2, 7.1 and 7.5 s, with 9, 8 and 11.

### The last runs, like for like

0.5.0 is `247b9aa0` here, and other tenants took 1 to 6 core-seconds of each round of a minute. Both releases' auctions had a closing time, for which one line was added to 0.4.0's generator. The two light loads ran side by side, for 6 s.
So the light load's loss of 1 ms, above, [did not hold](what-gathering-cost.md#a-lone-write).

| Work | Release | p50 | p99 | Worst second's p99 | Receipt's p99 | Cores of all nodes |
|---|---|---|---|---|---|---|
| `auction.toml` for 10 s, with 50,000 quiet namespaces | 0.4.0 | 23, 28, 28 | 47, 66, 61 | 56, 98, 73 | 47, 64, 61 | 21.4, 21.0, 21.0 |
| | 0.5.0 | 14, 14, 13 | 22, 22, 21 | 27, 29, 25 | 21, 21, 21 | 13.6, 13.4, 13.4 |
| 50 a second, three members, four gateways | 0.4.0 | 2.6, 3.0, 2.7 | 3.7, 4.0, 3.7 | 4.2, 4.1, 7.4 | 3.5, 3.8, 3.6 | 0.2 |
| | 0.5.0 | 2.9, 2.6, 2.6 | 4.0, 3.9, 3.7 | 4.3, 4.0, 4.1 | 4.0, 3.6, 3.7 | 0.2 |
| The same with no closing time | 0.4.0 | 2.4, 2.7, 2.4 | 3.4, 3.8, 3.4 | 3.5, 4.4, 4.1 | 3.4, 3.6, 3.4 | 0.2 |
| | 0.5.0 | 2.6, 2.5, 2.3 | 3.5, 3.8, 3.2 | 3.8, 4.3, 3.2 | 3.5, 3.6, 3.0 | 0.2 |
| 200,000 a second of 64 bytes for 5 s, three members, four gateways | 0.4.0 | 1,248, 1,700, 1,224 | 2,623, 3,109, 2,509 | 2,636, 3,123, 2,527 | 2,623, 3,111, 2,505 | 21.5, 21.5, 21.8 |
| | 0.5.0 | 31, 33, 31 | 51, 51, 50 | 65, 53, 52 | 49, 49, 47 | 12.2, 12.2, 12.4 |
| `spread.toml --seconds 6`, to the receipt | 0.4.0 | 207, 565, 637 | 1,733, 2,853, 2,400 | | | 23.2, 22.8, 22.9 |
| | 0.5.0 | 28, 27, 25 | 77, 79, 81 | | | 22.3, 22.5, 22.4 |

## 0.5.0 between three sites

Nodes have their default settings. Clients connect to their own machine's nodes without TLS, and each release runs with its own client. The builds are `f817d15` and [nearly](waits-between-sites.md#the-record) `054776c8`.
Each cell lists three runs, one on each of three sets of machines, where the systems took turns. Other tenants took 3 to 11 of a set's 120 cores. Keelway saved and delivered every bid, and no run broke a promise.

| Send to reader, in ms | 0.5.0 | 0.4.0 | A model of the messages alone | NATS JetStream without flush |
|---|---|---|---|---|
| Median | 60, 68, 63 | 65, 85, 57 | 34, 34, 31 | 3,870, 826, 626 |
| **p99** | **103, 107, 160** | 97, 247, 99 | 78, 64, 55 | endless, 3,647, 3,870 |
| The worst second's p99 | 147, 119, 278 | 110, 534, 123 | 173, 112, 68 | endless, 4,273, 4,189 |
| Cores of all nodes | 12.6, 13.6, 13.1 | 18.6, 18.2, 18.2 | | 22.1, 24.7, 23.8 |
| p99 with bids of 256 bytes | 206, 119, 405 | 1,007, 2,179, 430 | 59, 69, 119 | |
| p99 with 1,200 nodes and 4 million quiet namespaces, and 77 nodes killed in the spike | 169, 2,454, 228 | 1,496, 247, 2,267 | | |
| The same, with clients that follow hints to other machines (`--roam`) | 1,090, 134, 150 | | | |

The model sends and flushes what Keelway does, with no clients, TLS, index, flow control or closing time, and with its members placed by hand. It is not part of this repository.
NATS 2.15 has five JetStream servers and 70 leaf nodes, and acknowledges each message. In its first run, 7% of the bids had no answer 5 s after the load ended.

| The longest wait in ms, when the leader fails at a steady 40,000 a second | 0.5.0 | 0.4.0 |
|---|---|---|
| Killed: readers | 484, 602, 664 | 513, 968, 651 |
| Killed: writers | 397, 438, 456 | 465, 534, 494 |
| Frozen: readers | 2,054, 794, 2,406 | 1,112, 1,112, 1,203 |
| Frozen: writers | 894, 719, 876 | 1,134, 1,134, 1,134 |

[The journal](waits-between-sites.md) traces where a bid waits.

## The store alone

The store alone, with no network or signatures, on a 32-core AMD EPYC virtual machine with ext4, from a warm page cache.
Other work kept the host's load average between 15 and 100, so the tails are the host's as much as the store's.

```sh
cargo run --release -p keelway-disk --example costs -- EMPTY_FOLDER spread 2.2
cargo run --release -p keelway-disk --example workloads -- EMPTY_FOLDER auction 6
```

| `costs` | One write to one member | Processor | Bytes written beside the entry | Peak memory |
|---|---|---|---|---|
| `auto 15` | One log, automatic IDs | 0.15 to 0.4 µs | 56 | 63 MiB |
| `named 1` | One log, a million named IDs | 1.3 µs | 44 | 49 MiB |
| `named 100` | 100 million | 2.5 µs | 180 | 277 MiB |
| `spread 2.2` | In turn to 200,000 namespaces, each loaded first | 13 to 18 µs | 400 | 75 MiB |

| `workloads` | Measured | |
|---|---|---|
| `auction 6` | Wait for a flush: five nodes on one disk, each with 1,500 batches of 27 entries a second | p50 1 to 2 ms, p99 4 to 7 ms |
| `bulk 1` | Wait for a flush: one node, 250,000 entries and 103 MB a second | p50 1.3 to 1.9 ms, p99 6 to 13 ms |
| | Reading pages with their proofs | 1.5 million entries/s |
| | Reading one entry with its proof; searching for an old ID | p50 0.37 ms; 48 µs |
| `quiet 600000` | An update of 12,500 new namespaces, four times a second | p50 39 ms |
| | Loading a quiet namespace; an absent one | p50 9 µs; 0.6 µs |
