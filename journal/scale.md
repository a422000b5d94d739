# Scale

The small forms of the workloads pass in seconds. The question here was what breaks when they grow. Each figure is from one run, not the three that the method asks for.

## A resting node kept its busiest moment's memory

Found while rehearsing: after 20,000 namespaces were created, each of 12 nodes held 115 MiB. The test from then on was `workloads/idle.toml` cut to 12 nodes and
40,000 namespaces, which is T10's 17,000 replicas a node, and the figure is a node's anonymous memory at rest. The binary's own pages add 15 to 19 MiB, which all nodes of a host share.

| Tried | At rest |
|---|---|
| As it was: mimalloc, release build | 50 MiB |
| What is really live, by heaptrack (6 nodes, 20,000 namespaces) | 7.6 MB, a third of it the index's memtable |
| glibc's allocator, in that run, with heaptrack's own overhead | 170 MiB |
| `MIMALLOC_PURGE_DELAY=0` | 33 to 38 MiB |
| jemalloc with a background thread, debug build | 26 to 30 MiB |
| **`mi_collect` on each lasting thread once the node is quiet**, debug build | 31 to 33 MiB |
| The same on 6 nodes: alone; with no purge delay; with no full pages retained | 34 to 37; 27; 29 to 33 MiB |

I first guessed at a map that had not shrunk. The heap profile showed none. mimalloc frees pages only as a thread allocates, and a node's threads sleep.
My second guess, that collecting would get close to the live size, was wrong too. A walk of the heap at rest showed why: 5 to 8 MB of live blocks pin 15 to 25 MB
of pages, in every size class. Flushing the index's memtable first left 19 and 27 MB on two nodes, against 24 and 29 on two others, so that was not built.

`node/src/rest.rs` collects, because that costs nothing under load. A zero purge delay or another allocator would touch every busy second, and the host was too noisy to
price them. It is the one `unsafe` call in the node.

## Bulk creation

It went at 25,000/s on 200 nodes, and at 6,500/s on 1,200. The creator sent namespaces in the order of their names, which spreads them over all committees, and a batch costs
a flush and a signature on every member however little it holds. It now sorts them by ID and sends runs of 256, and keeps fewer runs out while answers are slow.
**The gain is the client's,** so [the command line does the same](command-line.md#creating-in-bulk).

| Nodes, members | Namespaces | Before | In runs |
|---|---|---|---|
| 6, 3 | 1 million | 45,000/s | 155,000 to 163,000/s |
| 200, 5 | 1 million | 25,000 to 27,000/s | 78,000 to 80,000/s (four runs) |
| 1,200, 5 | 4 million | did not finish | 58,000/s |

Six nodes held 755 MiB each just after a million creations. I blamed the namespaces that stay awake for 2 s. Dropping a tiny one as soon as it is indexed, and counting
namespaces toward the index's backlog, only got that to 602 MiB. A profile of page faults gave over half to the signature checker's scratch space, of which each of
about 90 threads kept a copy. With at most 16 such threads, a node's peak on the way to 4 million fell from 580 to 1,130 MiB to 430 to 630.

## What an idle namespace costs

One network of 6 nodes with committees of 3 grew in four steps, so each node holds half of the namespaces. Each step was `workloads/cold.toml` aimed at it with `--url`, on a quiet host.
Then one node was killed and started three times, and all rested for 40 s. Memory is anonymous memory; the program's own pages add 17 MiB. The files were in the page cache. Commit `849dc7a`.

| Namespaces | 100,000 | 400,000 | 1,300,000 | 4,000,000 |
|---|---|---|---|---|
| Memory at rest, mean of the five nodes that kept running | 43.5 MiB | 60.4 | 67.9 | 72.2 |
| For each replica added in this step | | 118 bytes | 17 | **3** |
| Memory at rest of the node that was restarted | 10.1 MiB | 10.8 | 10.7 | 11.9 |
| Cores at rest, all six | 0.0012 | 0.0011 | 0.0011 | 0.0012 |
| Traffic at rest, all six | 130 bytes/s | 114 | 112 | 134 |
| From start to ready | 0.13 to 0.19 s | 0.31 to 0.32 | 0.20 to 0.26 | 0.18 to 0.20 |
| First write to a cold namespace: p50, p99, p99.9 in ms | 1.4, 2.2, 5.9 | 1.2, 2.0, 8.8 | 1.1, 2.8, 15 | 1.1, 2.5, 22 |
| Write to a warm one | 1.2, 2.0, 4.3 | 1.1, 1.7, 2.9 | 1.0, 1.8, 3.0 | 1.0, 1.7, 2.6 |

The first step is the index's cache filling to its cap of 16 MiB, and pages pinned by a larger burst. After it memory levels off, so **T8 is met**: at 4 million, even
the whole process comes to 47 bytes a replica. Ten times the namespaces cost 20% more memory and 25% on a cold write's p99, and nothing at the start.
An earlier run, before the cap on threads, gave 57, 81, 107 and 127 MiB, and cold p99s of 2.1 and 3.2 ms at 400,000 and 4 million.

A cold write takes 1.1 times a warm one at the median, and 1.1 to 1.6 times at p99. Its p99.9 does grow with size. The writes began 5 s after the creation,
so the suspect was the index's compaction. [It was](start-up.md#the-slowest-cold-writes).

## Namespaces that are neither hot nor quiet

A namespace slept after a second unused, or at once if over 4,096 were awake. So a room that is written every few seconds was loaded for each write, on every member, and its recent IDs
make that two range scans of the index and not one read. With writes spread over 100,000 such rooms, the threads that read and update the index took a third of the nodes' processor time.

A longer stay for all would hold a bulk creation's millions in memory, and a least-recently-used cache is useless once the rooms outnumber it. Instead a namespace that wakes with two IDs still recent
has shown that it is lively, which needs no record of what slept. It stays for 15 s, and the first 32,768 keep their places.

| `spread` on 20 nodes, in turn | Before | After |
|---|---|---|
| 15,000 writes/s over 40,000 rooms: p50, and p99, in two runs | 23, 19 ms; 70, 68 ms | 13, 10 ms; 40, 35 ms |
| The largest node | 102 MiB | 104 MiB |
| 40,000 writes/s over 100,000: p99 | 920 ms | 153 to 346 ms in three runs |

In the last row the host's one disk is full, at 376 MB/s for 50 MB/s of entries. Each write puts its room's whole summary in the index again, and compaction copies that. Nothing was tried against it.

## On one busy host

32 cores and one disk, shared with other work: the load average is beside each run. So these say whether the promises hold, and little about speed.
The command is `keelway bench workloads/NAME.toml` with the flags shown. No run broke a promise, and every write that had to be saved was.

| Workload | Commit, load | What happened |
|---|---|---|
| `herd`, in full | c90ae95, 33 | 500,000 saved in 4.9 s. Neighbours' p99 was 1.3 s in the burst's second and 0.14 to 0.39 s in the next four, against T6's 50 ms. Largest node 811 MiB |
| `kill-in-mid-move`, in full | c90ae95, 340 | 1,200,000 bids, p99 346 ms, longest 711 ms. The move took 10.1 s. 25.6 million reads checked |
| `kill-in-mid-move --scale 0.2` | a7f15bf with the fix, 109 | p99 56 ms, longest 128 ms. The move took 1.3 s |
| `flooders --scale 0.2 --seconds 15` | the same, 106 | Revocations' p99 117 ms, bids' 142 ms |
| `crowd --scale 0.2 --seconds 10` | the same, 104 | 10,000 readers, p99 105 ms |
| `catch-up --scale 0.2 --seconds 8` | the same, 87 | 1.42 million entries/s |
| `recovery --scale 0.1 --seconds 40` | the same, 71 | With about 100 MB: restart 0.17 s, rebuild 0.8 s, writers' p99 12 ms |

Two things were unexplained then:

- **The herd's neighbours wait.** They enter by other gateways, so the suspects are the leader's first-come intake and the generator, whose clients all share one runtime. Neither was profiled.
- **40 leaders stepped down for "a slow disk"** in the full `kill-in-mid-move`, though all nodes shared one disk. [Self-repair](self-repair.md) has the likely cause, which is fixed.

## Several machines

[Across machines and sites](across-sites.md) has Tidewell over three sites, T3, T11 and T13.

## 1,200 nodes on one host

**The first try did not get through its set-up** (commit `3edd363`). After four and a half minutes it had created 44% of the namespaces, the load average was over 2,000,
and committees had reached terms of 126 to 187. Two changes cured that: creation in runs, and [telling overload from failure](failure-detection.md).

**`workloads/tidewell.toml` in full**, with `idle = 60` added. Commit `849dc7a`, 32 cores with IFMA, nothing else running, one run of four minutes.

| | |
|---|---|
| Set-up | 1,200 nodes ready in 5 s. 4 million namespaces in 69 s, with no change of leader |
| Load | 60 s of 40,000 bids/s, beside 500 writes/s to quiet namespaces and 10,000 subscribers. The largest operator's 77 nodes were killed at 30 s |
| Promises | All 2,430,000 writes saved. No violation in 2.5 million receipts and 49.6 million reads. The final read took 31,976 of the logs, among them all that the load wrote |
| Bids, to a reader | p50 25 ms, p99 480 ms, worst second 1.6 s |
| Bids, to a receipt | Each second's p99 was 36 to 127 ms, but for the four after the kill. The longest wait was 1.9 s |
| Quiet namespaces, to a receipt | p50 4.7 ms, p99 26 ms |
| Leaders | 65 elections, which is what 77 nodes' share of the leaders should come to. 61 followed a broken link and 4 a silence. 21 handovers evened the leaders out |
| The host | 22 cores for the nodes and 3.6 for the load. At the peak about 70 GB of memory, 25 GB of disk and 25,000 threads |
| At rest, 30 to 60 s later | **0.46 cores in all. 28.4 MiB of its own for each node**, and 45.8 MiB resident |

So T10's processor time is met. Its 30 MiB is met by what a node adds to the host, and missed by resident size, which counts the program's 17 MiB once for each node.
The 77 restarted nodes are in that mean. A fresh node of this network has 9.4 MiB of its own.

The waits are those of a nearly full host, and T5's 100 ms is far off there. Killing the 77 processes alone took 0.5 s. I did not trace the rest.
Threads are the nearest limit: before idle workers were left to end, the same set-up took 31,400 of the host's 32,768.

## Churn at full rate

200 nodes, 40,000 bids/s, and 5,000 other namespaces on the same leader. One run each. Every write was saved and no promise broke.

| Workload | Host | Longest wait for a receipt |
|---|---|---|
| `kill-leader`, 12 s | quiet | 67 ms |
| `freeze-leader`, 12 s | quiet | 437 ms |
| `lose-operator` | shared with a test run | 254 ms |
| `move-committee` (the move took 6.2 s) | shared with a test run | 268 ms |
| `kill-in-mid-move` (4.6 s) | shared with a test run | 114 ms |
| `rolling-restart` of all 200, in 27 s | shared with a build | 967 ms |
| `revocation-race`, 9.9 million entries in all | shared with a build | 447 ms |

On `29934d1`, quiet, one run each, again with every bid saved and no promise broken. All but the last had 10,000 quiet namespaces. Kills and freezes are in [the current figures](../docs/performance.md).

| Workload | Longest wait for a receipt |
|---|---|
| `lose-operator` | 58 ms |
| `move-committee` | 99 ms |
| `kill-in-mid-move` | 219 ms |
| `rolling-restart` | 69 ms |
| `revocation-race`, 9.9 million entries in all | 82 ms |
