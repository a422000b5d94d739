# Packing writes on a link

## The problem

A bid of 64 bytes is 220 on the wire, so the auction's spike needs 17.6 MB/s on every link that carries the whole log. A trace showed batches arriving later and later at single followers, with their checks and flushes as quick as ever.
One stream between some pairs of the test machines carries about 16 MB/s.

## Options

| Option | Bytes for a bid of 64 | Verdict |
|---|---|---|
| As stored | 220 | |
| A general compressor such as LZ4 | Not measured | A link carries many namespaces under TLS. A writer who can see its packets' lengths could test guesses at a neighbour's payload, as in CRIME |
| Leave out the namespace when it repeats, and send the deadline as a difference | 171 | Taken |
| Also remember keys: 65,536 slots, found by a key's first two bytes | 141 | Taken, while a link carries 4,096 writes a second |
| A new stored format | | Receipts and exports hash the write as it is, and old data must open |

What is left is the payload, the signature's 64 bytes and the nonce's 8, which is 136. The key table takes 2 MiB at each end, which is why a quiet link drops it: a node may have a thousand links.
Payloads are copied and never compared, so a message's length says nothing of what they hold. It does show whether a key has written lately.

## What it gained and cost

The bytes fell by 36%, which puts the spike at 11.3 MB/s, under the thinnest pairs. Its gain in latency could not be told apart: the runs after it fell in a worse hour, and it went in with leader placement.
The trace did change. Before, the late batches were late in arriving; after, they arrived on time and were [late in being checked](member-cost.md).

Packing takes 0.09 of a core on a follower at 80,000 bids a second, mostly in misses of the key table, because each link packs for itself. Packing once for all links would need one table that all receivers share, and they join at different times.

With bids of 256 bytes the saving is 19%, and the spike needs 27 MB/s on each stream. That is still more than the thin pairs carry.
