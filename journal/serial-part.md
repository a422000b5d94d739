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

These gains were not measured one by one.

The table of rights keeps SipHash, since [whoever grants chooses the keys](rights.md).

## The highest rate

These ran `keelway bench auction --payload 64 --nodes 9 --members 3 --gateways 6 --readers 0` for 4 s, on 32 virtual cores **without IFMA**, with the two builds of a row in turn. Waits are a writer's median and p99, in ms.

| Change | Offered | Without it | With it |
|---|--:|---|---|
| A gateway's bundle enters the intake whole, its writes are hashed together, and [signatures' scalars](four-lanes.md#eight-lanes-with-ifma) cost less. One run each | 300,000 | 72 / 370, and the leader's core is busy for 88% of the time | 44 / 66, and 75% |
| | 450,000 | Saves 240,000 a second | Saves 278,000 |
| A large batch waits for no pace, with the changes to [the threads](gathering.md#two-threads-before-many). Three runs each | 300,000 | 47 / 69, 50 / 76, 44 / 68 | 39 / 59, 38 / 56, 42 / 60 |
| One run each | 380,000 | Saves 308,000 | Saves 340,000 |

**I had taken the leader's thread for the only limit, and the pace was one too.** A batch holds at most 1,820 such writes, and the next waited 4 ms and then for the end of a turn. That is about 280,000 a second, whatever the thread could do.

**450,000 a second is not reached on such a host.** Two limits are close together.

| At 300,000 a second | Measured | What 450,000 leaves |
|---|---|---|
| The leader's core | 2.4 µs a write, and a follower's 2.0 | 1.6, if it is to be busy for no more than the same share |
| All nodes and the load | 57 and 14 µs a write, of which three signature checks are about 27 by estimate | 71 if every virtual core were busy, and the runs saved less once 24 were |

A write waits for about ten turns of the members' cores, each of which takes some milliseconds at that rate. So the p99 passes 50 ms well before a thread is full.

The core's profile is flat. On a follower, 20% is the first reading of writes that workers made, 18% the four hashes of the two trees, 17% the IDs and 9% the rights. On the leader no function has more than the 12% of copying.
Lanes would take the IDs and rights off that thread, but not lower the host's total. So they were not built before a host with IFMA had shown that the thread is its limit.

### With IFMA

**There the thread is the limit.** Offered 450,000 a second for 5 s, the same nodes saved 317,000 on 12 of 32 cores, and the leader's core was busy for 94% of the time. That is 3 µs a write, in one run.

| The leader's core at 280,000 a second | Share |
|---|--:|
| The first reading of writes that workers made | About 16% |
| IDs | 10% |
| Hashing the trees | 9% |
| Copying, page faults and the allocator | 7%, 6% and 5% |
| Rights | 5% |
| Listing the answers | 5% |
| Waking other threads | 5% |

Most of it is waiting for memory. The core now fetches each write whole as its job comes back, and sizes its lists of answers ahead, which was not timed alone.
450,000 needs about half of this cost gone, so tuning will not reach it. Workers would have to hand the core a job's writes as a few flat arrays, with the rights looked up, in place of one struct for each.

### Beside NATS

`peers/compare.py` ran three nodes with 16 connections on the leader and 64 bytes, for 3 s and once each, on 32 cores without IFMA. Waits are the median and p99, in ms.

| | Checks and flushes | 150,000 a second | 300,000 |
|---|---|---|---|
| Keelway | TLS between nodes. Every member checks each signature, and a majority flushes | 19, 32 | 2,136, 4,542 |
| NATS 2.15.1, in atomic batches | None of those | 33, 91 | Two fifths are not answered |
| The same with `sync_interval: always` | A majority flushes | 1,047, 1,402 | Not run |

## Not built

- The leader still queues, credits and answers each write by itself.
- A batch is still packed for each link. Packing it once would give up the [keys that a link remembers](packing-writes.md).
- IDs and rights are still looked up on the one thread.
- Receipts are built, sent and checked as before.
