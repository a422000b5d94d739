# One checker for the simulator and for 12 million real writes

## The problem

Every benchmark run has to be checked, or a fast run that lost a write would count. The largest is 400,000 writes a second for 30 s.
With 20 full readers and entries of about 400 bytes, keeping what everybody saw would take about 100 GB. The simulator wants the opposite:
tiny histories, thousands a minute, and no threads.

## Options

| Option | Why not, or what it cost |
|---|---|
| A general linearizability search | Not needed. Every answer carries its number, so the order is given and each claim is one lookup. Not built |
| Trust receipts and Merkle roots | They come from the code under test. The checker would share its bugs. Not built |
| Readers keep a leaf hash for each entry | 32 bytes × 240 million is 7.7 GB, and hashing a write costs 0.94 µs (measured below), for each reader |
| **Readers keep sums of XXH3 digests, one for each 4,096 entries** | 0.09 µs an entry, and 70 KB a reader. A difference is located only to its span |

A sum works for a reader that starts and stops anywhere: the log's running sum is noted at each span's edges as the log streams past.
The digest covers the entry's number, so swapping two entries changes the sum.

A write is 48 bytes: four 64-bit digests (namespace, exact bytes, identity, content) and its answer. Both the exact bytes and the identity are
needed. "Saved at N" is about the identity, since a named write may be signed again. "Refused" is about the bytes.
Rows and entries are sorted and merged, with no hash map, so the result is the same on every run.

## Measured

`cargo run --release -p keelway-check --example check_speed`: 12 million writes of 256 bytes and 20 readers, on one thread of an AMD EPYC.
This run was a dev build with the two crates at full optimisation, on a host with a load average of 70.

| Sort the record | Hash the log | Walk it | Judge | Peak memory |
|---|---|---|---|---|
| 1.0 s | 11.3 s | 1.2 s | 2.4 s | 1.4 GB |

Hashing is most of it, so it is a separate step (`Logged::from`) that the benchmark spreads over all cores.

## What was wrong at first

The first draft matched every receipt to its entry by identity. But creating a namespace twice is "saved at 1" whoever signs and whatever the ID,
so a second creation would have looked like a changed entry. Entry 1 is matched by content alone.

## Limits

- The policy is a second reading of `docs/rights.md`. It catches a slip in the real one, not a mistake in the rules.
- Claims about trimmed entries are compared only with each other.
- The record has no times. That a committee without a majority gives out no number is checked by the benchmark, which knows when it killed whom.
