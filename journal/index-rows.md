# What the index holds

Summaries and IDs have since changed: see [index-tree.md](index-tree.md).

Two loads pull in opposite directions. A hot namespace gives each update about 400 runs and 10,000 write IDs. Quiet namespaces number millions, are created at
50,000 a second, and must load with about one read. Figures are from `crates/disk/examples/workloads.rs`, on a busy host: trust the bytes more than the times.

## One summary, and a shelf

A namespace has one row, its summary, with the tree's edge and short lists of its newest extents, IDs and policy entries. A list that outgrows the summary
moves to rows keyed by a *shelf*, a small number that is never used again. So a quiet namespace is one row, and a hot one adds about a dozen rows an update.

Keying those rows by shelf and not by ID makes forgetting one deletion. The namespace can come back at once, on a new shelf, while the old one is still being swept.

## Write IDs left the index

At first each bucket's IDs were one long row, in fjall's blob files so that compaction would not copy them. They were still written twice, to its log and to a blob,
and were 95% of a hot namespace's index bytes. Their bursts stalled flushes ([flushes.md](flushes.md)). A smaller memtable helped, but makes a blob file for each
megabyte of IDs, for ever.

Now long lists go to the annex, the segments that the cleaner already wrote to, and the index holds their place.

| After 2 GB of entries | IDs in the index | IDs in the annex |
|---|---|---|
| Index on disk | 280 MB | 7 MB |
| Bytes written beside the entries | 508 MB | 244 MB |
| Search for an old ID, p50 | 0.39 ms | 0.34 ms |

Not storing automatic IDs at all, and hashing entries again to find them, was rejected untried: loading a hot namespace would read 30 s of its entries, about 500 MB.

## A tiny namespace stores no policy

A new namespace's row was mostly a copy of its first entry. While a whole log is under 1 KiB, `load` now reads the policy from the journal.
For a million namespaces the index went from 524 to 261 MB, and its writes from 2.2 to 1.2 GB. A load took 14 µs before and 14 to 18 after, with a warm page cache.
With a cold one it is a second read from the device, which was not measured.

## Hashes

Subtrees of 64 leaves and more are stored, and a page computes smaller ones from the entries at its two ends. Proving one entry takes 0.3 ms, and pages
come at over 3 million entries a second. With payloads of 1 MiB that would hash up to 128 MiB for a page, so runs of long entries store their leaves too.

## The cleaner has no reverse map

To empty a segment the cleaner must find the extents in it. A map from segments to namespaces would add a row for each namespace in each update, and double a quiet one's rows.
Instead the index counts each segment's bytes in use, and one walk over all extents empties every sparse segment at once. A walk costs as much as the index is large,
so it starts only when it would free a sixteenth of the bytes in use. How it is paced is in [recovery.md](recovery.md). A walk over a large index has not been timed.

## A bug that the property test found

A trim is recorded by an update and carried out later. Forgetting a namespace deleted its waiting trim only if the index already had its summary.
So grow, trim, forget and grow again, all within one update, trimmed the new entries. The test compares each recovery with a twin that keeps everything in lists.
It passed two runs of 256 cases before one hit this.
