# Dropped payloads are overwritten where they lie

## The problem

A trim, a deletion or a retention only took entries out of the index. Their bytes stayed until the cleaner wanted their segment's room, which for a segment that is mostly in use is never.
`dropped-payloads-stay` found them in every member's files a minute later.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Why not |
|---|---|
| Have the cleaner empty every segment that has anything dropped | One deleted namespace can have an entry in each segment, so the cost is the whole disk: 14 hours for a terabyte at the cleaner's pace. It also needs free space |
| Walk the index, and overwrite all that it does not point to | It finds every copy, also those of earlier releases. But each pass reads the whole index, and the live places of a large disk do not fit in memory, so it takes many walks |
| Encrypt each namespace, and drop the key | A trim drops a part of a namespace, and the key needs erasing in its turn, in tables that never change |
| Punch holes | It frees whole blocks only, and the cleaner's counts of space would no longer hold |
| **List what is let go of, and write zeros over it** | Chosen. It costs what was dropped, whatever the disk holds |

## The design

- The one function that releases an extent also lists its bytes, in the same step of the index. So a stop loses both or neither.
- A pass makes the index durable first, or a stop could bring back a row that points to zeros. The crash tests fail without that.
- A start checks every record of the segments that it replays, so those cannot be touched. If the last segment has anything listed, it is ended, batches that wait for a majority are copied forward, and a checkpoint leaves it behind.
  That can make a short segment every 30 s, so the cleaner counts a short one as a sixteenth of a full one, and gathers them.
- A pass comes 30 s after the first drop. Segments that empty altogether by then, as under a busy retention, are removed and never overwritten.
- The index holds no payload: policy entries are stored with the payload's hash.

## Copies that the index never pointed to

A payload is also in any batch that a later leader replaced, that a catch-up overtook, that was copied forward, or whose update a stop lost. A hook at each of those places would miss the next one.
So each body in the journal is compared with what was filed of it, once no replica waits to apply it. The rest is listed at once, whether or not anybody has deleted it. 2,346 of 3,000 storms had such copies.

The first design trusted that comparison. But a member with a full disk files a part of a batch that is still unapplied, and after a restart nothing in memory says so. That would have erased live entries.
The store therefore holds each such copy against the namespace's extents, and spares what they point to.

## Figures

From `dropped-payloads-stay`, with payloads of 2 kB among a neighbour's, one run each of a debug build on a busy host.

| Dropped | Gone from all three members after | One member wrote, in all |
|--:|--:|--:|
| 6 MB | 32 s | 13 MB |
| 150 MB | 32 s | 80 MB |

A step overwrites 2 MiB, counting 1 KiB for each stretch, and takes turns with the cleaner's other steps, 25 ms apart. That is at most 40 MB or 40,000 stretches a second, and the documents state half and a quarter of those.
The device writes whole blocks, so a run of a few bytes costs 4 KiB.

## What is left

What 0.4.0 and earlier dropped was never listed, so [those segments are emptied once](bugs/old-deletion-is-never-erased.md). A file system that copies on write, and a flash device, can keep the old blocks.
