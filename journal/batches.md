# Many entries under one signature

## The problem

A service could not append several events atomically: in 300 races between two services, 36 kept part of a command. A bulk writer paid a signature for each line, on every member.
Packing 1,000 lines into one entry by hand was 11 times as fast, but readers then lost their numbers.

Entries are cut in many places: by a page's start, a trim, a gateway's slices, a catch-up and a recovery's splice. Each of them assumed that any suffix of a run proves itself. So the question was what a part of a batch looks like.

## The design

A batch is data with a third kind of payload, so every rule of rights, closing and time applies to it unchanged. Its payloads are hashed in a chain from a salt, and the signature covers the count and the last link.
**The link before a payload stands for all the earlier ones.** One form, `{count, index, link, payloads}`, is then all of these:

| Use | `index` | Holds |
|---|---|---|
| What a writer sends | 0 | The salt, and every payload |
| A page that starts inside it, and what a trim leaves | The first entry that is left | That link, and the later payloads |
| Each entry in a reader's hands | The entry's | The same, sharing the page's bytes. So `entry.write.payload()` is the entry's own |
| A duplicate in a block, or evidence | Any | The last link alone |

An entry costs three hashes: its link, its leaf and one node of the tree. It costs 4 bytes beside its payload, where a write costs 156.
A page cannot end inside a batch, since the later payloads lead to the signature. Heads never do, since a batch lies in one block.

## Options

| Question | Option | Verdict |
|---|---|---|
| What does the signature cover? | A list of salted payload hashes | Each entry stores a salt, 25% more at 64 bytes. A cut batch holds up to 32 KiB of hashes, and still counts for entries that are gone, so the store needs a second floor |
| | One hash of all the bytes | A trim could erase nothing until the whole batch had gone |
| | **A chain** | One salt, and a cut costs no room. Links cannot be hashed sixteen at a time, but workers hash them |
| Where does the salt come from? | Random | A named batch that is signed again after a restart would be a conflict |
| | Random, with an unsalted hash for duplicates | That hash must stay after a trim, and confirms a guess at the dropped payloads |
| | **A signature of the ID that is never sent** | A second signature for each batch. It works with keys that cannot be exported |
| How is a floor inside a batch kept? | Hide the entries, and erase the batch once all of it is trimmed | Erasure would be weaker for those who batch, and writers batch by themselves |
| | **Write the rest to the annex, and erase the old bytes** | At most 1 MiB for each trim |
| How does catch-up know that no ID is missing? | A count in each ID's row | Rows have no spare bytes. Taking them from the content's hash would let an author frame a committee with a collision |
| | **A second row for the batch, its span** | It is filed, copied and forgotten as a signing's row is |
| Who may turn them on? | Any writer | It would end every older reader unasked |
| | **The owners, by a setting** | The setting is itself the first entry that an older client cannot read |

## Figures

`keelway bench workloads/batches.toml` at `d8c18218`: three members with real flushes on one quiet host of 32 AMD EPYC cores with no IFMA, batches of 250 entries of 64 bytes, and no live reader. Every entry was checked in the final log.

| Three runs of each | Median wait | p99 | Cores of all three nodes | The leader's core thread | Largest node |
|---|--:|--:|--:|--:|--:|
| 1,000,000 entries a second, for 30 s | 9 ms | 17, 15, 15 ms | 3.7, 3.6, 3.5 | 42 to 44% | 249 to 285 MiB |
| 2,000,000, for 10 s | 19 to 22 ms | 38, 47, 36 ms | 5.3, 5.6, 5.3 | 63 to 67% | 272 to 282 MiB |
| 150,000 singly signed, for 5 s | 24 to 28 ms | 41, 45, 40 ms | 9.6, 9.8, 9.7 | 77 to 82% | 351 to 361 MiB |
| The same before batches, at `66c6d4f0` | 25 to 26 ms | 46, 41, 42 ms | 9.2, 9.2, 9.1 | 78 to 80% | 286 to 332 MiB |

An entry in a batch thus costs the three nodes about 3 µs, and a singly signed one 64. At 2,000,000 they write 414 MiB a second to one disk, and the worst second's p99 was 57 ms.
The core thread is the next limit: it copies each payload into the block, and hashes the leaves and the tree.

Singly signed writes wait as long as before. The 5% more processor time is not explained. Other changes lie between those commits, and profiles of the batches' commits alone, on a crowded host, showed no rise with IFMA or without.
Weighing an index update by its rows in place of its entries came from reading, and was not timed by itself.

## Words

The code already called a Raft entry a `Batch`, in hundreds of places. It keeps that name, and the new type is `AtomicBatch`. Users meet only the atomic kind, and their pages call a Raft entry a **block**.

## Versions

Batches are the first feature that waits for the network's version, 11. A gateway and a leader both answer `NetworkOutdated` before then, even to a batch that would be refused, since an older node could decode neither the request nor the verdict's block.
A follower marks its data folder when it first meets one, because its copy of the roster may be behind. `network upgrade` now raises to the lowest version that the newer nodes speak, so a network from 0.5.0 goes from 9 to 11 in one step.

A live page has no tag to decline. An older client gets an empty page at the same head, asks for the entries, and is told `Outdated`.

## Wrong guesses

- **That a section needed one count.** It held entries, and two places used it to find a head among the block's items, of which there is one for each write. Every member stopped half a second after its first batch.
  The first test on real nodes restarted them all before that, and passed. A stretch now has both numbers, and encodes as before when they are equal.
- **That catch-up asks for whole writes.** It cuts its steps by counts of entries. Two steps that met inside a batch and were asked for again as one brought its end twice, and an honest copy was rejected, in one storm of 700. Such spans are now joined.
- **That a second `Hello` tells a client of 0.5.0 to upgrade.** It changed node and tried for ever, and its writes to other namespaces took three times as long. It now gets `NotReader`, the least untrue answer that ends its read.

## Limits

- A signer that randomizes Ed25519, as Safari's does, needs [another source of salts](bugs/randomized-signer-repeats-as-conflict.md). Its named batch is then a `conflict` for other clients with the same key. Nothing lands twice.
- A member that has copied the remains of a trim, and not yet the next entries, ends inside a batch for a moment. A recovery from that copy alone loses the rest of the batch, as it does any later entry. [The batch then counts as lost](bugs/cut-batch-counts-as-saved.md), and a retry saves all of it anew. Its trimmed entries keep their numbers.
- A node that the stewards left behind, and that meets a batch before it has read the raise, rejects the batch and must be upgraded like any other.
- A range that ends inside a batch brings the rest of it through the gateway.
