# The part of a write that one thread must do

## The problem

One namespace should take 500,000 writes a second. That leaves 2 µs a write on a thread that cannot be spread, and the aim is 1. A leader's turns took [3.6 µs](write-path.md#the-peak).

This is a profile of a release build, in µs for each saved write of 64 bytes, on three members and four gateways with IFMA. The host was overloaded, and saved 48,000 a second of the 120,000 offered, so the figures are high. The floors are estimates.

| | Leader | A follower | Floor |
|---|---|---|---|
| Signatures | 9.4 | 7.7 | 4.2, in jobs of 2,048 |
| The kernel | 2.9 | 2.1 | 0.5 |
| Copying | 2.4 | 1.3 | 0.1: 220 bytes, six times |
| SHA-256 | 1.2 | 1.2 | 0.25: 16 blocks, sixteen at a time |
| All else | 4.3 | 3.6 | 0.4: two look-ups and an answer |

No item under "all else" is over 0.4. The cause is that every stage handles each write by itself, as a struct of several hundred bytes that is moved from queue to queue.

## What came after 0.2.0

These come from comparing the code, and were not timed apart.

| By | Added to each write |
|---|---|
| 0.4.0 | A follower decodes it, and encodes it again for the leader. Its answer travels in a manifest. It is packed once for each link, with a look-up in a table of 2 MiB (0.36 µs on the leader above). Credit counts it at the gateway and the leader. Its policy is looked up for a closing time |
| 0.5.0 | A check of the era, and a ticket's loan |

## What changed

| Change | Why this way |
|---|---|
| A write's four hashes, its leaf, its receipt and both trees are hashed sixteen at a time (`format/hashes.rs`) | The library that checks signatures has such a kernel for AVX-512. Hashing the trees on workers instead would put one more hop between a batch and its signature |
| A log gives numbers first, and grows its tree a level at a time at the end of the section | Judging a write needs only the size and the policy |
| A plain write is read and written without the general codec, and a follower's payloads are slices of the batch (`format/plain.rs`) | It saves an allocation for each write |
| A follower's checked parts are not joined | That copied every write on the one thread |
| New IDs are appended to chunks, behind tables of 8-byte slots | A table that split moved 48 bytes for each ID |
| Up to 64 plain writes to one namespace go from the gateway to the leader's worker as one item, still encoded (`peer/tail.rs`) | The first stays an ordinary request, so routing, tickets and closing times need no second path. A run falls apart when room is short or it holds a suspect's write |
| The worker hands a valid run back whole, and the leader queues it at once | The committee, the policy and the queue are found once a run. A long queue still takes writes singly, to keep each key to its share |
| The number of check jobs grows with the square root of the signatures | Both the jobs and their number then grow with the load. A lone write is still checked at once |
| A large batch's writes are freed by a job | Each free is three atomic operations on memory that another thread made |

## What each change gained

Release builds with a switch for each change, on 32 virtual cores **without IFMA**, for 3 s a run. No run broke a promise. Most rows are **one run**, and repeated runs differed by 5% in cost and 20% in waits.
The peak is `keelway bench auction --payload 64 --members 3 --nodes 7 --gateways 4 --readers 0`. Each row adds to those above it. Other tenants took about a core during the first three.

| 200,000 a second | µs a write, all nodes | Median, ms | p99 |
|---|---|---|---|
| Before | Not held: 160,000 were saved | 342 | 2,750 |
| [Four lanes](four-lanes.md) | 66.3, from at least 86.7 | 37 | 59 |
| Larger jobs | 63.9 | 37 | 55 |
| Runs passed unopened | 62.6 | 33 | 55 |
| The generator sends several writes for each sleep | 63.1 | 34 | 53 |
| All of 0.5.0, on another such host | 61.1 | 27 | 43 |

So none of the nodes' gain is the generator's. Its own clients fell from 9.2 to 7.1 µs a write. It takes 2.6 cores at 300,000 a second, and is not the limit.

| 300,000 a second | The leader's turns, µs a write | Median, ms | p99 |
|---|---|---|---|
| All changes | 2.1, 2.2, 2.0 | 50, 51, 42 | 84, 76, 71 |
| Runs are not queued whole | 2.5, 2.3 | 56, 50 | 85, 74 |
| Writes are freed in the turn | 2.3, 2.2 | 60, 51 | 91, 78 |
| Jobs start from 24 signatures, not 64 | 2.2 | 46 | 74 |

The auction is `auction.toml` on 80 nodes, beside 100 quiet namespaces. Other tenants took more during the first three rows, so the step to the fourth is partly theirs.

| The auction | µs a bid | Of that, a follower | Reader's p99, ms |
|---|---|---|---|
| Before | 379 | 51 | 83 |
| Four lanes | 336 | 40 | 53 |
| Larger jobs | 329 | 38 | 45 |
| Runs passed unopened | 314 | 36 | 32 |
| Jobs start from 256, which is not kept: at the peak it added 6 ms | 306 | 34 | 33 |
| All of 0.5.0, whose beat is at most 4 ms, not 6 | 346 | 41 | 23 |

That is 14 cores, against a target of 9.5. The nodes that are no members take 150 of the 346 µs.

**Hashing sixteen at a time** was timed alone, on a processor with AVX-512. A write's four hashes fell from 0.75 to 0.5 or 0.6 µs at 64 bytes, and from 0.9 or 1.2 to 0.6 or 0.7 at 256. An entry's leaf and node fell from 0.29 to 0.21.
Without AVX-512 it gains nothing: the peak cost 63.1 µs with it and 62.0 without.

**An allocator that never gives memory back** drained an overload 9% faster in one run. Keeping memory for 10 s changed nothing at 300,000 a second (it is the second run above), so neither is kept.

## Past the peak

`overload.toml` with a flood of 1.8 million writes, one run each. The rate is counted from the flood's start to its last receipt.

| Offered a second | 600,000 for 3 s | 1,200,000 for 1.5 s | 3,000,000 for 0.6 s |
|---|---|---|---|
| Saved a second | 285,000 | 282,000 | 274,000 |
| Requests a write | 1.11 | 1.16 | 1.11 |
| Neighbours' p99, ms | 75 | 87 | 88 |

That is 91 to 95% of 300,000. Floods of 10 s were not run. The neighbours wait as long as a bid does at the peak.
The impatient herd's longest wait was 6.1 s, at 5.2 requests a write, before the last two changes. Its clients took as much processor time as the nodes did.

## The roofline now

In µs a write at 300,000 a second, without IFMA. The floors are estimates.

| | Measured | Floor |
|---|---|---|
| A member's check jobs, with hashing | 12 | 7 |
| The leader's turns | 2.1 | 0.9: seven blocks of SHA-256, two look-ups and a copy |
| A follower's turns | 1.8 to 1.9 | 0.8 |
| The leader's sockets, TLS and packing | 1.8 | 0.6 |
| A member's journal and index | 0.6 | 0.3 |
| A gateway | 7 | 2 |

**The targets are missed.** 200,000 a second is held with a p99 under 50 ms, and 300,000 with 71 to 84. Offered 400,000, the leader numbered 360,000 a second, with its turns taking 79% of the time. Nothing was measured with IFMA.

A profile of the leader's turns, taken on a starved host with smaller batches, is flat. Waiting for memory leads it: the table of rights takes 10%, the IDs 5%, and reading the writes that workers made about 10%.

The longest wait is a follower's check. Its jobs took 3.4 ms at 200,000 a second, 7 to 10 at 300,000, and 16 at 400,000.
At 300,000 there were only 1.6 to 2.3 jobs a batch, because [a member that is behind checks each batch in one piece](member-cost.md), and so large a piece keeps it behind. A limit on a job's size is the next thing to try.

## Not built

- The leader still judges, numbers and answers each write by itself.
- A batch is still packed for each link. Packing it once would give up the [keys that a link remembers](packing-writes.md). Packing is under 2% of the leader's profile.
- IDs and rights are still looked up on the one thread. They are about 15% of its turns, so moving them would not reach 1 µs alone.
- Receipts are built, sent and checked as before.
