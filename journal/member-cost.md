# What a member costs, and a follower that falls behind

## The problem

Once [links](packing-writes.md) were no longer the limit, the auction's worst seconds came from one follower at a time. Its batches arrived on time and were checked ever later.
Other tenants were taking up to half of its machine, and its jobs took two to three times as long as usual. All the readers in its site wait for it.

## The roofline

A follower at 80,000 bids a second, in cores. The measured side is a profile of its whole machine, which also runs four gateways and their clients.

| Part | Floor | Measured |
|---|---|---|
| Checking signatures | 0.31, at 3.9 µs in batches of 512 on a quiet host | 1.26, of which hashing is 0.08 |
| The journal | One write and one flush for each batch | 0.12 |
| The core and the sockets, in user space, for all five nodes | | 0.84, of which packing is 0.09 and zeroing pages 0.1 |
| The kernel, for those threads | | 0.82, with wake-ups the largest part |

The member itself takes 1.7 cores at 40,000 a second and 2.4 at 80,000. The model of its messages takes 1.0 at the lower rate, with a stand-in for the checks.
The checks are the largest part and the furthest from their floor. On a busy host a signature cost 20.8 µs alone, 10.1 in a job of 16, 8.5 to 9.1 in jobs of 32 to 128, and 6.0 in one of 512.
A batch of 320 was always cut into four jobs of 80, which is quickest when the workers are free and wasteful when they are not.

## What was tried

Reader p99 in ms, between three sites. Each row took turns with the row that it is compared with, unless it says otherwise.

| Change, by itself | With it | Without it | Verdict |
|---|---|---|---|
| **The waiting batches share the workers**, so a member that is behind checks each in one piece | 147, 119, 301 | 1,382, 503, 283 | Kept. With one batch waiting nothing changes |
| Eight workers on eight cores, not four | 110, 136, 748, 160 | 99, 153, 88, 94 | Dropped. Three earlier runs, not in turn with the default, gave 83, 97 and 198, and had nearly got it adopted |
| Seven workers, and an allocator that never gives memory back | 116, 107 | 92, 78 | Dropped |

More workers cut each batch into smaller jobs, and the members took about 0.1 of a core more.

## Not tried

- A follower that holds a majority's certificate could send pages before it has checked the batch itself. It would need the batch's hashes apart from its judgement, which are now one pass.
- Flushing over blocks that are already written took 0.4 to 1.4 ms on these machines, against 0.9 to 2.8 over reserved ones. Reusing old segments would get that without [writing zeros](flushes.md).

## Gateways

The 70 other nodes take 12 cores, or 300 µs for each bid, and that includes sending the whole log to 20 readers. A profile of one such machine is flat: the kernel takes about as much as our code, and the single signature checks are about a quarter of ours.
Nothing there was changed.
