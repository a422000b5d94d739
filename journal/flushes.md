# How a flush reaches the disk

A flush is on the path of every write. In the auction on one host, five members each flush about 15 KB 1,500 times a second to the same disk.

All figures are from a 32-core virtual machine whose ext4 has no journal of its own. Builds ran beside every measurement, with a load average of 5 to 10
for the first table and 20 or more for the others. A file system with a journal pays more for metadata, and was not measured.

## The write itself

`crates/disk/examples/flush_methods.rs`, five writers, two runs of 6 s, in µs. "Majority" is the third fastest of the five for each flush, which is what a commit waits for.

| Method | p50 | p99 | Majority's p99 |
|---|---|---|---|
| Buffered, growing the file | 607, 666 | 1066, 1293 | 850, 936 |
| Buffered, over `fallocate` | 497, 575 | 879, 1006 | 739, 790 |
| The same, padded to whole pages | 494, 526 | 857, 985 | 778, 827 |
| `O_DIRECT` and `O_DSYNC`, over `fallocate` | 524, 529 | 846, 981 | 773, 825 |
| Buffered, zeros ahead to the next 64 KiB | 282, 294 | 781, 864 | 555, 631 |
| Buffered, zeros to the next 128 KiB | 282, 297 | 765, 800 | 514, 555 |
| Buffered, zeros to the next 256 KiB | 254, 324 | 933, 985 | 552, 649 |
| `O_DIRECT`, zeros to the next 128 KiB | 302, 309 | 816, 839 | 685, 691 |

- What matters is whether the flush changes metadata. `fallocate` saves little, since the first write to a block still has to mark it as written.
- I expected `O_DIRECT` to win. It made no difference, and readers who are catching up would lose the page cache.
- Zeros in pieces of 1 MiB had a p99 of 2.7 to 6.4 ms in three runs of 2 s. The piece has to be small enough to hide in one flush.
- Zeroing whole segments in the background was not tried: it is the same bytes in larger bursts, and an idle node would hold 64 MiB.
- With flushes of 200 KB, zeros to 128 KiB made the median worse (1080 against 805 µs).

So at first a flush of up to 20 KiB that entered new blocks wrote zeros up to the next 64 KiB. 64 and 128 KiB were too close to separate.
The price is twice the bandwidth at middling rates. Under overload flushes grow, and the zeros stop.

In the whole store (`workloads auction 12`, three alternating pairs, load average 35 to 52), the median wait with and without zeros was 0.55 and 0.92 ms,
1.7 and 1.9 ms, and 0.83 and 1.1 ms. The p99 was 8 and 14 ms, 14 and 27 ms, and 16 and 14 ms. Whether the extra bandwidth ever costs more than it saves,
on a disk that is throttled, is still open.

**The zeros did not survive the real workload.** Five members of the auction flush 1,500 times a second each, and with zeros they wrote 310 MiB/s for 85 MB/s of entries,
which is about all that the disk gives. Any other write then became a queue. On a quiet host, beside a million namespaces, reader p99 was 26 ms with zeros (worst second 113 ms)
and 7.7 ms without (26 ms), at 107 MiB/s. That is one run each, and the second also spaced batches a little wider. Three members alone wait 0.2 ms longer without them.
The zeros are gone; the commit that has them is "Write zeros ahead of small flushes".

## Bursts from the index

My first benchmark timed each flush from its own start, and showed a worst second's p99 of 1.5 ms beside a maximum of 20 ms. Counting from when each batch
was due showed what those 20 ms cost. `workloads auction 9`, one run each, the range over five nodes:

| Index | Worst second's p99 |
|---|---|
| Memtable of 8 MiB | 15 to 26 ms |
| Memtable of 1 MiB, and every update synced | 5.5 to 6.8 ms |
| A memtable that never fills, as a floor | 4.8 to 5.4 ms |

All five members fill their memtables at the same moment, and then sync 16 MB each. Nearly all of it was write IDs, so those left the index
([index-rows.md](index-rows.md)), and the memtable is now 2 MiB. The host was too busy afterwards to confirm the gain: at a load average of 67
the worst second was 17 to 22 ms, in a run too short to fill one memtable.

## A new segment

A segment is made with its header under another name, synced, renamed, and its folder synced. That is two more syncs once in 64 MiB, or one flush in
about 4,500 in the auction. It buys a simple rule: a bad header is always damage, never a torn write.
