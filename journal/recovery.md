# Recovery, and what a full disk does to the tail

[The long run](long-run.md) takes up growth, start-up and the flat p99 on separate machines.

T12 asks that a node with 10 GB serves within 2 s of a restart, and that a lost member is rebuilt at 100 MB/s with writers' p99 within twice normal.
A second question was whether anything grows with the number of entries. One data set answered both.

Everything here is three members on one host and one disk, with clients on the leader, 200,000 keys and payloads of 256 bytes. The host ran nothing else
unless a line says so. **Each figure is one run.** The builds had timers added around each turn, job and system call, which print when one is slow.

`workloads/recovery.toml` fills and measures in one go. To keep the data between steps I used `keelway dev --detach`, `keelway bench --url`, `kill -9` and `keelway dev start`,
and timed them from a script that polled `/readyz` and `/status`.

## Restart

A follower is killed and started under 10,000 writes a second. "Level" is when it has applied all that the leader had committed, which takes loading the 200,000 keys.
Four restarts each, the last two after dropping the node's files from the page cache. The device's own cache may still have held them.

| The node holds | Ready | Level | Memory then |
|---|---|---|---|
| 1 million entries, 0.5 GB | 0.05 to 0.09 s | 0.12 to 0.13 s | 50 to 58 MiB |
| 16 million entries, 10.8 GB, just rebuilt | 0.09 to 0.15 s | 0.24 to 0.34 s | 92 to 119 MiB |

T12 is met with room to spare. But a start was also meant to change by no more than half from 1 to 10 million entries, and **these times about double**.
The rows differ in more than size. The second namespace had been written for 75 s and the first for 3 to 6, so the second load brings five to ten times as many recent IDs, 300,000.
That would explain "level" and the memory. For "ready" the suspects are the last segment, which a start reads whole, and the index's own log, which it replays: both are
anywhere from 0 to 64 MiB, whatever the node holds. [Both counted](start-up.md).

## Rebuilding

A follower comes back on a new disk under 10,000 writes a second. Of its data, two thirds of the bytes are entries of about 400 bytes and the rest entries of 4 KB.

| | |
|---|---|
| Copied and checked | 9.76 GB in 63.7 s: **153 MB/s**, which is the throttle |
| From its start to its first fetch | 2.3 s |
| Writers' p99 in the median second | 1.9 ms before, **2.8 ms** during, 2.1 ms after |
| Seconds over twice normal | 3 of 64: 4.2 ms, 7.2 ms, and 10.6 ms as it took its seat |
| Its memory | 774 MiB at most |

I expected small entries to miss, since 100 MB/s is 240,000 signatures a second and one namespace takes only 170,000 writes. But nobody waits for a receipt here, and steps are
large. At 153 MB/s the checks took 4.5 cores with IFMA and the core's thread was 62% busy, so about 240 MB/s is the ceiling for such entries.

Other settings, for 4 s each on small entries, against 2.1 to 2.2 ms without a rebuild:

| Step | Throttle | MB/s | Each second's p99 |
|---|---|---|---|
| **512 KiB** | **157 MB/s** | 153 | 2.6 to 3.0 ms |
| 512 KiB | 110 MB/s | 105 | 2.4 to 4.2 ms |
| 256 KiB | 110 MB/s | 103 | 2.4 to 2.5 ms |
| 128 KiB | 110 MB/s | 103 | 2.2 to 2.8 ms |

None is worth a third of the speed, so the defaults stayed. The throttle was for each committee, though, so a new disk with 25 seats could have asked for many times
what it can write. It is now for the node.

**One step is fetched at a time.** Over a round trip of 30 ms that allows only 17 MB/s for one committee. This is arithmetic, and was not measured.

## A long run

40,000 writes a second for 330 s: 13.2 million entries in one namespace, and 6.3 GB on each member.

**The writers' waits from this run are lost.** My time limit ended the benchmark during its final read, before it had printed anything, so its answers were not checked either.
What is left is the nodes' side:

| Seconds | Largest node, MiB | Flushes over 2.5 ms | Longest flush | Turns over 1.5 ms | Longest turn |
|---|---|---|---|---|---|
| 0 to 60 | 235 | 2 | 2.6 ms | 11 | 2.7 ms |
| 60 to 120 | 242 | 10 | 3.0 ms | 4 | 2.6 ms |
| 120 to 180 | 250 | 10 | 17.7 ms | 3 | 3.4 ms |
| 180 to 240 | 251 | 18 | 3.5 ms | 9 | 2.1 ms |
| 240 to 300 | 253 | 30 | 4.2 ms | 150 | 4.0 ms |
| 300 to 330 | 231 | 13 | 3.2 ms | 87 | 3.5 ms |

Memory is flat once 30 s of IDs have gathered. For the waits I then ran the same load in a new namespace, on an empty network and on the full one:

| Each member holds | p50 | p99 | Worst second's p99 | Largest node after 24 s |
|---|---|---|---|---|
| 0 to 1 million entries (25 s) | 2.1 ms | 2.9 ms | 3.1 ms | 167 MiB |
| 16 to 18 million (40 s) | 2.0 ms | 2.8 ms | 3.9 ms | 173 MiB |

## What makes a bad second

| Suspect | Found |
|---|---|
| Memtable flushes and compaction | Nothing. A memtable filled about every 20 s, and one compaction wrote 30 MB. But for the one below, no flush in the run took over 4.2 ms |
| An index update | 2.6 ms at the median and 27 ms at worst, on a thread of its own |
| A new segment | 0.8 ms at the median. One of 276 took 17 ms, on one member, which a majority hides |
| A table of IDs that grows | The slow turns from second 240 on. Most fall at one point in each bucket's 256 ms, when its table doubles. Writes to the page cache slowed at the same moment, so I take it that the virtual machine had begun to hand out untouched memory. Tables now split a little at a time (`core/src/ids.rs`) |
| **The cleaner** | 33 ms. See below |
| The host's disk | In one run with five members, from second 20 on, every process's flush stalled 3 ms together, about once for each 2 MB written. p99 went from 4.2 to 7 ms. Nothing in the nodes had changed |

In the full auction with the same timers, the worst second held no slow flush. It came 9.9 s after the bulk creation ended, as a turn of 26 ms while six other processes stalled too.

### The cleaner

It had never been timed. Under 40,000 writes a second I deleted a namespace of 400 MB that filled whole segments, and then one of 240 MB that shared its segments with 160 MB
of another. The three members clean at the same moment, on the same disk, and the file system is mounted with `discard`.

| A step frees | A step moves | Worst second's p99 | Longest wait |
|---|---|---|---|
| Four segments, each with one `unlink` | 8 MiB, with one sync | 33 ms | 43 ms |
| Four segments, 2 MiB at a time | 8 MiB, synced every 512 KiB | 7.3 ms | 39 ms |
| The same, 512 KiB at a time | The same, every 256 KiB | 17 ms | 27 ms |
| The same, 256 KiB at a time | The same, every 128 KiB | 20 ms | 27 ms |
| **2 MiB, and then a pause of 25 ms** | **512 KiB, and then the pause** | **4.8 ms** | 11 ms |

Without cleaning it is about 3 ms. Removing a segment took 20 to 30 ms, and flushes waited for nearly all of it.
I guessed that smaller pieces would go on helping. They made it worse: hardly a sync took 3 ms, yet writes waited 20. I did not find out where, but the device was never left alone.

The pauses limit the cleaner to freeing 80 MB/s and moving 20 MB/s, and a busy node can write faster than that. So it stops pausing when the disk is nearly full,
or when the journal has grown by 1 GiB in one stretch of cleaning. The tail then should be like the second line's, which was not measured.
