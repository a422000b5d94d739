# An index of our own, with the journal as its log

## The problem

Most of 0.2.0's storage faults were its index's. One flipped bit in fjall's list of tables, which no checksum covers, dropped rows in silence, and a number was given out twice.
A zeroed block in its log stopped the node. Its one worker could block for good. We edited its log and used its unpromised interfaces. It was also the slow part:
a write spread over 200,000 namespaces cost 60 to 95 µs and 3,000 bytes, a named ID 13 µs and rising, and a restart at 500,000 writes a second reloaded 15 million IDs.

The goals were 15 µs and 500 bytes for a spread write, and 3 µs for a named ID at 1 and at 100 million.

## The floor

| | Must do | About |
|---|---|---|
| Named ID | Rule it out in about 15 filters, at 50 to 100 ns for each miss of the cache. Sort it, and pass it through four merges at 0.15 µs | 1.7 µs, and 3 × 47 bytes |
| Spread write | Read two blocks from the page cache at 2 to 3 µs each, probe the filters for two keys, read the summary again, and write three rows | 10 µs, and 2 × 210 bytes |

These are estimates from the costs of the parts. They rule out any design that rewrites a summary of 700 bytes for each write, or that writes a row to a log as well as to tables.

## Options

| Option | Verdict |
|---|---|
| Keep fjall, and check its files ourselves | More reading of private files. Its log and its worker stay |
| redb | [Measured before](index-store.md): 5.4 KB for each new namespace, since each dirties a page. Not run again |
| `lsm-tree` without fjall | Built behind the same trait, with the new rows, and measured below. Its recovery does not check its list of tables, which is a TODO in its source. It syncs whole tables at once, and holds its readers' lock while it syncs that list |
| **A tiered tree on the journal's file trait** | Chosen. It is about 1,000 lines, because it has one writer, no log, no threads, no snapshots to track and no cache of blocks |

A library is the better default. What decided it was the checksum that cannot be added from outside, and that the simulator now runs the real index under power cuts and flipped bits.

`crates/disk/examples/costs.rs`, on a 32-core virtual machine with a load average of 15 to 100. Its speed moved by a half from minute to minute, so compare within a row, whose runs were in turn.
Times are processor time for each write, with all merging. `lsm-tree` had levelled compaction, a cache of 256 MiB and pinned filters.

| | 0.2.0 | `lsm-tree` | The tree |
|---|---|---|---|
| Spread, mean of 2.2 million | 59 µs, 2,800 bytes | | 17 and 17 µs, 400 bytes |
| The same runs' last fifth | 92 µs | | 18 and 17 µs |
| Spread, mean, against the rival | | 24 and 33 µs, 540 bytes, 530 MiB | 13 and 18 µs, 400 bytes, 76 MiB |
| Named, mean of 1 million | 8.4 µs, 220 bytes | | 1.3 µs, 44 bytes |
| Named, mean of 8 million | 13.9 µs, 470 bytes | 8.0 µs, 240 bytes | 2.2 µs, 95 bytes |
| Named, mean of 100 million | Not run: it would take over half an hour | | 2.5 µs, 180 bytes, 277 MiB. The last fifth took 3.2 µs, with the largest merge |
| Automatic, one log | 0.35 µs, 52 bytes | | 0.42 µs, 56 bytes |
| Opening it and loading that log | 11 s | | 0.2 s |

**The spread write misses 15 µs on a busy host.** Its means ran from 12.5 to 18 µs, which is 3.2 to 4.6 times less than 0.2.0's, and 4 to 6 times less in the last fifth.
Five times as many writes took 19 µs and 465 bytes each.
A profile is flat: copying blocks from the page cache 11% and the rest of those calls about 10%, misses on filters 9%, the allocator 8%, searching blocks 7%.
Loading a batch's namespaces with one sorted search, as updates do, is the next thing to try.

With 170 million named IDs in a memory file system, under a cap of 640 MiB, memory stopped at 350 MiB. Past the 256 MiB for filters, a look-up went from 1.3 to 2.8 µs.

## What each change gave

- **Short summaries.** A namespace past four entries keeps extents, IDs and policy entries in rows of their own, and numbers are varints. A write adds about 210 bytes in three rows.
  Up to six policy entries are listed in the summary, since a search by key uses the filters and a scan reads a block of every table.
- **No IDs are loaded.** The summary holds the bucket after its last automatic ID. A new write nearly always lies past it, and needs no look-up at all.
  A busy log's lists stay in the annex, where they are written once, and gained a filter and pages: a search went from 730 to 48 µs.
  Memory for recent IDs is bounded by moving that same horizon forward.
- **Searching table by table, with sorted keys.** One tight loop for each filter, with 14 bits a key in place of 12, took a look-up from 0.75 and 0.96 µs to 0.61.
- **Searching a block without rebuilding its keys** gave 3 to 4% of a spread write.
- **Smaller blocks gave nothing.** I expected the copy to dominate. With 4, 2 and 1 KiB a spread write took 15.9, 15.9 and 16.7 µs, so blocks stay at 4 KiB, which needs the least memory.
- **Filters are kept until a limit, and never evicted.** A cache with eviction takes a lock for each probe, and a probe is only a miss of the processor's cache. Tables die in merges, which frees their share.

## The tail

All background writing goes 256 KiB to a flush. I first did that only for the tree, and the journal's waits under one busy log did not move: its bursts were the annex's.
`workloads bulk 1`, 250,000 entries a second, three pairs in turn:

| The annex is flushed | p99 of a journal flush | An update, p50 |
|---|---|---|
| Once for each update, as in 0.2.0 | 15, 13, 20 ms | 19, 18, 16 ms |
| **In pieces** | 6, 13, 6 ms | 24, 30, 24 ms |

While creating 50,000 namespaces a second, the p99 was 54 and 6.5 ms in 0.2.0, and 13 and 5.3 now. The `auction` workload showed no difference beyond the noise.
The disk was shared, and one `bulk` run stalled for 33 s while the disk's free space rose by about 19 GB. It did not recur in the next eight. So these tails want a quiet host.

The price is that merging runs at 256 KiB for each flush of the device. If that is too slow, tables pile up to 48, and then each update does a share of the merging.

## Losing updates on a kill

0.2.0's index survived a killed process, and this one falls back to its checkpoint. That is safe, since Raft's promises were always in the journal alone, and a power cut could always do the same.
The replay checks signatures again, so a checkpoint begins every 32 MiB. A lone node that was killed at 31,000 to 41,000 writes a second, all that the busy host gave, saved a write again after 0.3 to 0.5 s.
At 200 bytes an entry a faster node has about as much to replay, but that was not run.

Three of the simulator's scripts no longer failed without their rules, because the replay brought back what they expected to be only in the index. They now take a checkpoint first.
The benchmark's comparison of replicas had the same habit, and would have skipped the last 5 s in silence. A drain now writes a checkpoint, and the benchmark waits for it.

## Migration

Renaming the old index commits it, and everything before that only builds `tables/`. A real node was killed at each of 48 calls to sync, rename or unlink during and just after it, and read the same each time.
Power was not cut there: tests build the states that a cut can leave. The old index could lose rows unnoticed, so the migration adds up its extents and compares them with its counts of bytes in use.

A file named `index` stays behind. Without it 0.2.0 would make an empty index, call the folder damaged, and advise erasing it.

## A stalled committee

Its open entries pinned every later segment. They are now copied to the journal's end, in records that count only where a checkpoint lists them.
Writing them as ordinary entries would be wrong: each replaces all after it, so a crash in mid-copy would cut acknowledged ones.
After a trim of 600 MB beside such a committee, its node and another both hold 129 MiB.

## Not done: forgetting automatic IDs

They cost 50 bytes each for ever, and every new member copies them. But the accept function looks for a duplicate before it looks at the deadline.
With the ID forgotten, a late retry of a saved write would be *refused* as expired, and a write that names it as its predecessor would be refused too. Both are wrong answers, with certificates.
Forgetting needs a new outcome, "too old to tell", in the accept function, the auditor and every client.
