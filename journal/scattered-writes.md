# What a node's quiet committees share

## The problem

`spread.toml` sends 50,000 writes a second to 10,000 namespaces on 20 nodes. They have 32 committees, so a batch holds only a few writes, and each write pays much of a batch's fixed cost. The aim is a third of the cores and a p99 of 30 ms. **Neither is met.**

One profile of half that load on 10 nodes, before any change, in a release build with IFMA on a busy host, gave 580 µs a write:

| Part | µs a write | Floor, estimated for batches of 16 |
|---|--:|--:|
| The kernel: wake-ups, sockets and flushes | 178 | 35 |
| Signatures | 118 | 40 |
| Tokio, TLS, the driver, encoding and the rest | 107 | 20 |
| Allocating and copying | 76 | 10 |
| The core's logic | 72 | 15 |
| The index, maps and hashing | 31 | 15 |

## What is kept

- **Small batches that one turn starts are checked in one job** (`member/checks.rs`), up to 128 writes. None waits for company, and a forgery spoils only its own batch.
- **An update checks its heads' certificates as one batch of signatures.** Signatures took 18 µs a write on the index's threads.
- **A scattered update waits for more,** up to 2 s or 4,096 namespaces, while entries keep coming. It used to go out after 500 writes, so nearly every write paid for its namespace's summary, extents and head.
- **A steady leader lets its commit index ride on the next append.** After 5 ms it used to send an empty one, which each follower answered. After 16 close commits it now waits 60 ms.

## What was tried: rounds

The commit "Gather scattered requests in rounds" and its revert hold this. Past 250 requests a second for differing namespaces, a node's leaders cut together on multiples of 12 ms of the wall clock, and read requests on a tick of 3 ms.
Writers that wait for each receipt send only early in a round, so four rounds with no late request paused the gathering. A busy namespace took no part. The measured build also loaded each job's summaries in one pass.

## Measured

Release builds on 32 quiet cores without IFMA, three runs each in turn. All have the beat and the tick of busy nodes. "Before" has the first, third and fourth changes turned off by their constants, so their gain is known only together, and the second's was not measured. No run broke a promise.

| `spread.toml --seconds 6` | Cores | Median, ms | p99, ms | Socket writes between nodes, for each write |
|---|---|---|---|---|
| Before | 23.0, 22.7, 22.5 | 38, 39, 41 | 94, 98, 112 | 1.5 |
| **As kept** | 22.5, 22.4, 21.8 | 30, 29, 33 | 90, 89, 104 | 1.5 |
| With rounds | 22.2, 21.9, 21.7 | 18, 18, 16 | 53, 49, 43 | 1.6 |

| | As kept | With rounds |
|---|---|---|
| 1,000 writes a second to 10,000 namespaces on three nodes: p99, ms | 5.3, 4.9, 5.2 | **27, 27, 27** |
| The same: cores | 1.6 | 0.6 |
| Creating the spread's namespaces, thousands a second | 74, 75, 77 | **50, 52, 52** |
| `wake-up.toml` with 200,000 quiet namespaces, for 5 s: the last alarm's wait, s | 8.9, 7.9, 6.4 | 6.3, 6.2, 6.5 |
| The same: the bids' p99, s | 10.3, 9.1, 7.3 | 7.2, 6.8, 7.4 |

So rounds are not kept: their gain at full load does not pay for five times the wait at a light one. A sleeping namespace probably waited for two rounds, since its load begins only at the first cut.

Later builds had a p99 of 107, 104 and 125 ms on 21, 22 and 20 cores, in one run each on hosts without IFMA. Gateways sent 37,000 to 40,000 bundles a second for the 50,000 writes, and a write's way from its gateway and back took 19 to 25 ms, of which its batch's flight was 7 to 11.

## Wrong guesses, and what is left

- I took batches for the main cost. With rounds there can be at most 2,700 a second, and the cores did not move. Nor did the socket writes, so most of those must be between gateways and leaders: a gateway has 78 writes a second for each committee, and sends and is answered for nearly each alone. Gateways would have to gather too, or clients be steered to their committees. No profile of this state was made.
- With rounds, the seconds' p99 went 27, 66, 29, 59, 31, 56 ms. That is the period of the scattered update, which 20 nodes on one host make at the same moment. It should be spread over time.
- Sharing one signature among a node's batches was not built. A node here leads 1.6 committees and follows 3.2, and with batches of 16 all signing and certifying is an estimated 4 µs a write.
- The wave still takes the auction's share. Its 100,000 writes fill the host, each run has 4 to 13 elections, and the bids queue behind both. A fair queue inside one node cannot help, since the processors go to other nodes. Quiet committees would have to slow down as their flights lengthen.
