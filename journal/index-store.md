# fjall or redb for the index

fjall has since been replaced: see [index-tree.md](index-tree.md).

Both were built behind the same trait and run with `crates/disk/examples/workloads.rs`. The redb version is the commit "Try redb as the index".
Every fourth update was synced, and redb had a cache of 32 MiB and quick repair on. There was one run of each, on a host with a load average of 70 to 126,
so the byte counts are firm and the times are rough.

| | fjall 3.1.13 | redb 5.0.1 |
|---|---|---|
| Namespaces created, offered at 50,000 a second | 1,000,000, kept up | 400,000, reached 33,000 a second |
| An update of 12,500 new ones, p50 and p99 | 91 and 122 ms | 307 and 828 ms |
| Index bytes written for each | 1.4 KB | 5.4 KB |
| Index bytes on disk for each | 280 | 640 |
| Load of a quiet one, p50 | 17 µs | 14 µs |
| Load of an absent one, p50 | 2.5 µs | 8.7 µs |
| An update of 2,500 scattered ones, p50 and p99 | 49 and 60 ms | 50 and 341 ms |
| A hot namespace's update, p50 | 4.3 ms | 5.3 ms |
| Opening the index afterwards | 354 ms | 6 ms |
| Threads | 1 | 0 |

fjall stays. IDs are hashes, so each new namespace dirties a B-tree page of its own, and five members on one disk cannot afford 5 KB each at 50,000 a second.
For a hot namespace the two are alike. redb's flush waits in the auction were lower (p99 3 to 4 ms against 13), but those runs differed in length and in the host's load,
so I could not credit that to it. redb opens faster, and has none of the three problems below.

## What fjall needed

- **Its snapshots can show half a batch.** A compaction that ends while a batch is being applied raises the visible sequence number past it. I saw this in its source,
  and `a_view_never_shows_half_a_write` failed three times out of three with plain snapshots. Readers now share a snapshot that the one writer takes after each batch.
- **It cuts its own damaged log in silence,** and could then replay a later log over the hole. Each write puts a numbered link and deletes the one before, so a hole
  leaves two links. That works only with one keyspace, since keyspaces are flushed apart. A cut at the very end is caught by the restart note.
- **It holds the lock that reads need while it syncs a new list of tables.** It also deletes replaced tables under it. [Reads now go around it](start-up.md#the-slowest-cold-writes).

## Settings tried

A million namespaces, with today's rows:

| Memtable | Table | Index bytes written | Note |
|---|---|---|---|
| 8 MiB | 64 MiB | 1.2 GB | |
| 8 MiB | 8 MiB | 1.0 GB | |
| 8 MiB | 8 MiB, summaries in blob files | 0.66 GB | A load took 25 µs, not 16, and the index 335 MB, not 261 |
| 4 MiB | 8 MiB | 1.2 GB | |
| **2 MiB** | **4 MiB** | 1.4 GB | The shortest bursts |

I chose short bursts over few bytes, because the auction's worst second matters more than bulk creation. If creation turns out to be bound by the disk,
lower `LONG_ROW_BYTES` to 128, which is the third line. Over a quarter of an update's time was glibc's allocator: with mimalloc, which the binary uses,
and two fewer reallocations for each row, the median went from about 210 to 91 ms.
