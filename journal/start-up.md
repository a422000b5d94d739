# Start-up and cold writes against size

What this says of fjall and of loading IDs ended with [the new index](index-tree.md).

Ten times the namespaces, or the entries, should change neither a write's wait nor a node's memory or start-up by more than half.
[The long run](long-run.md) missed that for start-up, and [the scale runs](scale.md) for a cold write's p99.9.

The figures are from `workloads/growth.py`, which [the manual](../docs/benchmarks.md#ten-times-the-data) explains: three nodes that each hold everything, on one 32-core host with one disk.
"Before" is 2b07ebe, and it filled the data for both builds. The nodes were restarted between the fill and each timed run. Other work was paused, but the host's speed drifted,
so compare only the two sizes of one row.

## What a start spent its time on

| Step | Grows with | Cost | Now |
|---|---|---|---|
| fjall decodes its whole log | The index's writes, up to 64 MB, and then from 0 again | About 6 ms a MB. The log was 13 MB at 1 million entries and 26 MB at 10 million | Only what no table holds: about 2 MB |
| The journal's last segment is read whole | Nothing. It is 0 to 64 MiB | Up to about 70 ms. A resting node wrote no checkpoint, so it paid this at every start | Paid once: a restart calls for a checkpoint |
| fjall opens each table | The index: 29 tables at 400,000 namespaces, 223 at 4 million | 43 system calls a table | **As it was** |
| TLS seeds its generator | Nothing | About 50 ms, beside all the above | As it was. It is now the floor of "ready" |

Listing the segments, which I had suspected, is one `stat` for each 64 MiB. Recent IDs load after "ready".

| Median of 11 starts, in ms | | 1 million entries | 10 million | 400,000 namespaces | 4 million |
|---|---|---|---|---|---|
| At rest, ready | Before | 113 | 166 | 180 | 184 |
| | After | 62 (40 to 116) | 56 (50 to 105) | 53 (38 to 99) | 58 (47 to 110) |
| Under load, ready | Before | 136 | 176 | 197 | 177 |
| | After | 55 (52 to 71) | 55 (40 to 73) | 55 (39 to 65) | 56 (50 to 64) |
| At rest, listening | After | 26 | 31 | 27 | 46 |
| Under load, listening | After | 30 | 33 | 36 | 48 |

Before, the two namespace columns matched by luck: both logs happened to hold about 25 MB.

**Recovery alone still grows with namespaces,** by 12 to 19 ms here, and TLS hides it. At about 40 million namespaces a node it would not. Larger tables would cure it,
but fjall has one size for all levels, and [small tables were chosen](index-store.md#settings-tried) to keep flushes from waiting.

Each range at rest ends at about 110 ms because of the first start, which reads the last segment. Most real starts are first starts.
Beginning that read at the checkpoint would save it, but a start would then no longer refuse [damage](torn-or-damaged.md) earlier in the segment, so it stays.

### Shortening fjall's log

fjall has no setting for it, in 3.1.13 or 3.1.14. Only the last of these was built.

| Option | Against it |
|---|---|
| Patch its constant | A fork to keep, for one line |
| Our own log in front of its tree | 0.1.0 would open such a folder without its latest updates |
| Close and reopen the database now and then | Reads wait while every table is opened |
| Find the unflushed batches at the start | Still reads up to 64 MB |
| **Keep a bookmark, and cut the log before fjall opens** | It must know the log's three markers, so fjall's version is pinned |

The bookmark is never synced. It names a batch that a durable table already holds, so an old one only cuts less. It has a checksum, must match the batch at its offset,
and is durably gone before the shorter log takes the old one's name. The folder stays a plain fjall database. Power cuts during the cut were reasoned about, and not tested.

## The slowest cold writes

`strace` on fjall's worker showed it deleting the tables that a compaction has replaced, at 1 to 4 ms each, one after another. Its source does that under the lock that every read takes,
as it does the syncs of each new list of tables. At 4 million namespaces nearly every flush was followed by a compaction of about eight tables. At 400,000 fewer were.
A warm write reads nothing, which is why only cold ones grew.

Readers now search memtables and tables that the writer took hold of after its last write, and take no such lock. Only long rows still go through fjall.

| ms, median of the rounds | | Cold p50, p99, p99.9 | Warm p50, p99, p99.9 |
|---|---|---|---|
| Before, 2 rounds | 400,000 namespaces | 4.1, 8.3, 20 | 3.1, 5.9, 7.8 |
| | 4 million | 4.5, 16, 34 | 3.3, 6.6, 9.7 |
| After, 3 rounds | 400,000 | 4.3, 11, 14 | 3.3, 8.4, 11 |
| | 4 million | 4.5, 8.7, 12 | 3.3, 6.9, 9.6 |
| After, an earlier 3 rounds | 400,000 | 3.9, 6.1, 7.9 | 2.9, 4.8, 6.4 |
| | 4 million | 5.4, 11, 12 | 3.4, 6.6, 8.8 |
| After, 3 rounds | 1 million entries | 3.8, 6.5, 23 | 2.9, 5.2, 26 |
| | 10 million | 4.3, 14, 33 | 3.3, 11, 33 |

At p99.9 a cold write waited 12 and 24 ms longer than a warm one, and now waits 1.5 to 3.4 ms longer.

**The earlier rounds missed the goal,** by +71% at p99 and +55% at p99.9. Just after them, a third of the larger journal was not in the page cache, against a twentieth of the smaller.
A tiny namespace's policy is read from the journal, so those cold writes went to the device. For the first two pairs I read all files once beforehand. A node whose data outgrows memory pays that read.

**The entries' p99 missed too, and proves little either way.** Single rounds of both sizes stalled for 75 to 150 ms, warm and cold alike, and I did not find out why. The best rounds had cold p99s of 6.1 and 8.3 ms.

On `013b9dd` and a quiet host, with nodes that had run since before their fill, [every wait, start and memory figure](earlier-figures.md#size-and-time) grew by 40% or less. Recovery alone grew by 58 to 66%, or 13 ms.

## Memory

After the writes a node held 72 and 89 MiB at 400,000 and 4 million namespaces, and 76 and 98 MiB at 1 and 10 million entries. After a start all four hold 21 to 24 MiB.
Nodes that have run since before their fill were not weighed at full size. At a tenth of it, on a busy host, they held 55 and 100 MiB, and 43 and 70 MiB, which is over a half more.
Those sizes are still filling the index's cache, but that may not be all of it.

Reading the code for that case showed that only a later entry made a namespace forget IDs past their deadlines. One that fell quiet after a burst kept them until it slept, up to five minutes later.
The sweep now drops them, once the index holds every entry.
