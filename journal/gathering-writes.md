# Ordered writers make batches by themselves

## The problem

An ordered writer paid a signature for each line, and so did every member. TypeScript wrote 12,800 lines a second, and the command line 149,000.
Atomic batches remove that cost, but a program that ships lines should not have to form them, and must see no other change: each line keeps its number, its outcome and an ID to retry it by, and the log gets a prefix.

## How a writer learns that it may

| Option | Why not |
|---|---|
| Read the policy | A key that only writes may not read it, and a policy can have millions of keys |
| Send a batch and see | Every busy writer of a namespace without batches would lose a round trip. A node of an earlier release cannot decode it, and drops the connection with all else on it |
| Ask with a batch that cannot land | The same dropped connection |
| **Ask with plain data that expects entry 2^53** | Chosen. Every release answers `seq_ahead`, and one with batches on gives 2^53 back. The question travels beside the lines and delays none |

A writer asks only once it has 32 writes open, so quiet writers send what they always sent.

## When a batch ends

A batch ends when it is full, when nothing else is open, or after a millisecond. A rule of a few open batches at a time was the alternative. On a link of 100 ms it would add 50 ms to the average line, so it was not built.

## A batch that is turned away

The owners may turn batches off in mid-stream, or one line may be over the namespace's limit. Single writes would then have saved all the lines, or those before the long one.
`not_yet` is only a node's word, and a copy of the batch can land for 30 s more. So sending its lines afresh could double them.

| Option | Result |
|---|---|
| Fail the batch's lines | Honest, but a setting would break running writers |
| Wait for the batch to expire | Safe, with a stall of 30 s |
| **Send its first payload alone, under the batch's ID** | Chosen. One round trip, after which the committee has certified which of the two is saved |

That alone is not enough. The next batch names that ID as its predecessor, so it could land directly behind the lone payload and leave a gap. It therefore names the batch's very signing.
With that left out, the seeded test in `protocol/tests/client/batches.rs` finds a log that is no prefix.

## A wrong guess: one ID for all

At first each gathered line printed its batch's ID. On real nodes, `fate` then called a line saved that was not in the log, because only the first payload had landed. A retry of a saved line was refused as a conflict, which tells a program to write it again.
A line's ID now has its place, as in `auto-…+7`, and a retry reads the entry under the batch's ID. `bugs/scripts/gathered-lines-share-an-id.py` guards that.

TypeScript does not gather with an outbox, which would lack a batch's lines while its first payload is tried alone.

## Telling it from an atomic batch

In 0.6.0 the log could not tell a gathered batch from one that a program had asked for, so one bad line [buried all the others](bugs/one-bad-order-buries-gathered-ones.md).

| Option | Verdict |
|---|---|
| A new kind of payload | It would end every reader of 0.6.0 |
| Any batch with an automatic ID and a nonce | TypeScript's `writeBatch` has both, so stored atomic batches would become divisible |
| **A fixed nonce** | Chosen. The nonce only tells the batch from its first payload alone, so it never had to be random |

## A retry that reads nothing

A retry must learn, with proof, whether the batch or its first payload took the ID. Reading the entry fails for a plain writer, and [after a trim](bugs/gathered-write-forgotten-at-once.md). None of these options was timed, since only their answers differ.

| Option | Verdict |
|---|---|
| Do not gather for keys that cannot read | A trim still defeats it, and shippers are just such keys |
| Send a write that waits for the batch's signing | `predecessor_missing` is only a node's word, and a close hides it |
| Give batches short deadlines, and never send a payload in their place | A retry by a client of 0.6.0 would still take the ID, and later lines would be called saved |
| Put the batch's hash and the line's in the printed ID | It alone would notice other content. But a client of 0.6.0 takes such an ID for a name, and saves the line twice |
| A row for each gathered line | It gives up much of what batches save, and changes what members store |
| **Ask for the span** | Chosen. Members already file each batch's length beside its ID, for as long as the ID |

The question is data whose hash is all zeros. No payload has that hash, so a leader of 0.6.0 calls it malformed and never puts it in a block, and no follower can judge it otherwise than its leader. It works for the IDs that 0.6.0 printed too.

## Checking a retry's content

The span gives a number, and says nothing of the payload. Answering `saved` from it alone was [wrong](bugs/other-payload-under-gathered-id-is-saved.md). These options were not timed either.

| Option | Verdict |
|---|---|
| Derive the batch's nonce from its content | One line cannot be checked against 64 bits that 1,024 lines share |
| Add the line's hash to its ID | A client of 0.6.0 takes that for a name, and saves the line twice |
| Mix the line's hash into the printed nonce | A client of 0.6.0 finds that ID unused and calls a saved line `expired`. `fate` has no payload to undo it with |
| Put a checksum in the case of the nonce's letters, which 0.6.0 ignores | It has only 16 bits, leaves the nonce 41, and breaks programs that group IDs by the text before the `+` |
| Members file a digest of each line | It is the only complete cure. It changes what members store and copy, and has not been built |
| **The client keeps its last 16 MiB of batches** | Chosen. It hashes and copies nothing, and covers all that a failed writer had open |

One difference from a single write [remains](bugs/restarted-shipper-cannot-retry-gathered-line.md). Another process that cannot read the entry gets `not_yet`, as in 0.6.0, and must ask `fate`.

## Figures

`workloads/clients.py`, with three nodes and real flushes on one host of 32 cores (AMD EPYC, no IFMA). Each cell has three runs, in lines a second. The host's other tenants took 0.1, 3.6 and 12.4 s of processor time from them.

| Client | 100 bytes, singly | 100 bytes, gathered | 10 kB, singly | 10 kB, gathered |
|---|---|---|---|---|
| Command line | 127,000, 84,000, 97,000 | 564,000, 653,000, 463,000 | 10,200, 10,000, 9,000 | 13,200, 12,300, 11,300 |
| Python | 97,000, 104,000, 105,000 | 645,000, 563,000, 436,000 | 12,100, 6,700, 10,000 | 14,400, 14,700, 11,400 |
| TypeScript | 11,800, 9,400, 7,200 | 324,000, 323,000, 216,000 | 4,600, 4,300, 4,600 | 8,900, 8,300, 7,400 |
| Proxy, one caller | 81,000, 69,000, 67,000 | 155,000, 156,000, 151,000 | 6,100, 4,800, 6,800 | 8,200, 7,600, 7,700 |

The runs have 1,500,000 gathered lines of 100 bytes, 60,000 single ones, and 15,000 of 10 kB. The proxy's caller waits for each call of 10,000 writes, and each call's writer opens its window afresh.

Two changes came from profiles. They were measured as processor time on a crowded host, so only their ratios mean much.

| Change | Before, µs a line | After |
|---|--:|--:|
| The command line keeps a plain queue in place of a task for each line. The same build widened the window from 20,000 writes to 65,536 | 6.3 | 3.8 |
| TypeScript copies payloads straight into the batch, and one handler serves all gathered writes | 9.4 | 5.7 |

What is left in Rust is flat, and a fifth of it is copying: each line is still a command, an event and a `Written` of its own. Hashing and signing are under a tenth.
