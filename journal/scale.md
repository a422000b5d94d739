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
My second guess, that collecting would get close to the live size, was wrong too. What is left is probably pages that a few survivors pin, but I did not confirm that.

`node/src/rest.rs` collects, because that costs nothing under load. A zero purge delay or another allocator would touch every busy second, and the host was too noisy to
price them. It is the one `unsafe` call in the node. **T10's 30 MiB is still missed** by a node that has been this busy: 46 MiB resident, down from 57.

Memory at rest grows little with the number of namespaces. On 6 nodes with committees of 3 (release build, with the fix):

| Namespaces | Created | Resident a node, just after | At rest | CPU at rest, all 6 |
|---|---|---|---|---|
| 100,000 | 36,000/s | 331 MiB | 61 MiB | 0.001 cores |
| 1,000,000 | 45,000/s | 815 MiB, largest 1,265 | 104 MiB | 0.001 cores |

That is 102 bytes for each added replica, against T8's 100. Some of it is the index's cache filling to its cap of 16 MiB. Two points cannot say whether the rest levels off.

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

Two things are unexplained:

- **The herd's neighbours wait.** They enter by other gateways, so the suspects are the leader's first-come intake and the generator, whose clients all share one runtime. Neither was profiled.
- **40 leaders stepped down for "a slow disk"** in the full `kill-in-mid-move`, though all nodes shared one disk. It cost no write. The suspect is a quiet member's flush time, left over from the bulk creation.

## Several machines: prepared, not run

No separate machines could be had, so **nothing in this project has been measured across machines**. That leaves undone: `tidewell` over three sites, T3 on a real network, T13,
real power loss on separate machines, and the sweep of a million seeds, which needs about 19 core-hours at the 0.07 s a seed that 200 seeds took here.

`workloads/machines.py` founds and runs such a network with the operators' own commands, and `docs/benchmarks.md` has the steps. It has only been rehearsed, with three loopback
addresses for machines: 12 nodes with two load processes and an operator killed under load (`workloads/check`), and 90 nodes with a load process for each site. Both kept every promise.

- Give each site's load process only that site's URLs, and a third of the gateways. Otherwise two bids in three cross between sites before they reach a gateway.
- Readers' waits compare two machines' clocks, so measure their offset first. Waits for receipts use one clock.

## 1,200 nodes on one host

Commit `3edd363`, 32 cores with IFMA, nothing else running, one run each.

**In full, it did not get through its set-up.** The 1,200 nodes started, and after four and a half minutes three sampled nodes each held 7,400 of their 16,700 namespaces.
The processors were full (load average over 2,000), and committees had reached terms of 126 to 187. A leader that is starved for over 250 ms looks frozen, each
election makes gateways send everything again, and that starves more leaders. So overload does cause needless elections, against T5. The time-out grows with the measured
round trip, but only from pings that are answered, and only up to 2 s. Not tried: backing it off after each suspicion that proves false, and a bulk creator that slows down when answers do.

**With 100,000 namespaces it ran.** Creation went at 6,500/s. For 30 s the auction took 40,000 bids/s beside 500 writes/s to quiet namespaces and 10,000 subscribers,
and the largest operator's 77 nodes were killed half way. All 1,215,000 writes were saved, with no violation. Reader p99 was 391 ms, the longest wait for a receipt 952 ms,
and there were 401 changes of leader. The nodes used 22 cores. In the 20 s afterwards they used 0.68 cores in all, and 39 MiB each.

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
