# Fuzzing

## The problem
Borsh's derived decoders are unlikely to be wrong. The risk is a value that decodes and then overflows a sum, indexes past an end or never lets a loop finish.
Random bytes do not get that far: a checksum, a hash or a signature stops them.

## What was done
Every target uses what it decodes. The `node` target replays the inputs that one node got in an honest run of three, which works because a node is deterministic,
so mutations start from a leader or a follower with real certificates. The `disk` and `records` targets put the fuzzer's bytes behind the checksums.

## What it found
The first five targets ran for a minute each on one core, and found nothing. Nor did `node`, in five runs that add up to 11.5 minutes.

| Target | Inputs | Edges covered |
|---|---|---|
| `request` | 1.2 million | 1,691 |
| `reply` | 5.2 million | 2,699 |
| `text` | 17.8 million | 384 |
| `file` | 0.3 million | 3,409 |
| `peer` | 7.6 million | 2,554 |
| `node` | 1.0 million | over 8,500 |

The two disk targets found five faults, all now fixed:

- A read looped for ever on an index row whose extent held no entries.
- An extent's first number, and its place in the journal, each overflowed a sum.
- So did the count of index updates, when a node started.
- A Raft base's index was bounded when it came from a peer, and not when it came from the disk.

Each needs wrong bytes under a sound checksum, so it would take a bug or bad memory, not a failing disk. Only the loop showed in the first minute.
The others took longer, so a minute is too short for these targets, and more such sums may remain. [A test of every kind of row](bugs/false-rows-panic.md) later found several.
