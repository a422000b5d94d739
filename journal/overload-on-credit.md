# Overload, herds and crowds on credit

The path through members and credit had been tried on the auction and in the simulator. This is its first trial on one host against 0.2.0 (`a8c4829`).
The host was a 32-core EPYC without IFMA, where the auction and its generator take 25 cores. Each build ran its own generator.
Figures here are single runs unless several are listed. The three alternating runs are in [the performance page](../docs/performance.md).

## The auction was five times slower

Its receipts' median was 81 ms against 17. I guessed that credit held writes back, and added switches and a clock at each stage. Each run is 5 s.

| Build | p50, p99 in ms |
|---|---|
| 0.2.0 | 14, 30. With other tenants busy: 56, 128 |
| As it was | 97, 186 |
| No limit on credit | 115, 457 |
| Senders paced by a fifth of the mean flight | 85, 166 |
| Batches at least half a flight apart | 83, 201 |
| 64 signatures a job | 63, 150 |
| Writes straight to the leader | 37, 80 |

The guess was wrong: no write was held. Gateways saw answers after 21 to 26 ms in every variant, so the rest was spent in the clients.
Each member makes its own certificate from the first signatures that reach it, and the client's cache had one slot for a batch.
A process that heard several members checked the same certificates again and again, under a lock. The slot now comes from the signatures.

| With that fixed | p50, p99 in ms |
|---|---|
| 0.2.0 | 14, 30 and 17, 36 |
| Through members | 24, 56 and 19, 56 |
| Straight to the leader | 18, 41 and 20, 53. The leader takes 3.3 cores in place of 2.5 |
| Senders paced by the mean flight | 31, 74 |
| 64 signatures a job | 24, 70 |

I kept the way through members, since the difference was small in those runs and the leader does less. **That choice is doubtful.**
The later alternating runs gave a reader's p99 of 59, 99 and 131 ms against 27, 22 and 32, so the extra hop suffers more when other tenants take processors.
Sending straight to the leader while a whole committee is in the gateway's site is the next thing to measure.

## An impatient herd got nothing

`impatient-herd` left 440,000 of 500,000 writes unanswered, with no receipt after its first two seconds and 29 requests a write.
A cancellation did not reach the writes that wait unchecked, and the gateway took the oldest first. Every write that it sent had been given up, or was about to be.

| Option | |
|---|---|
| Only drop cancelled writes | Not run. The oldest write that is left is still about to be given up |
| Newest first | Not run. It reorders patient bidders, and anybody could switch it on by cancelling |
| Drop them, and put a write last once it has waited half of its own connection's patience | All saved in 9.3 to 10.4 s, with 6.5 to 7.2 requests a write |

This covers only writes that wait unchecked, for up to 64 namespaces. Impatient clients over many namespaces have not been tried.

## Crowds

A gateway now joins a public namespace's pages while its budget of copies is spent, which holds an entry for at most 80 ms.

| `restless-crowd` | The crowd's p50, p99 in s |
|---|---|
| As it was | 23, 35 |
| Joined pages | 24, 41 |
| Joined pages and the certificate cache | 1.1, 9.4 |
| The same for 18 s with no reconnection; 0.2.0 | 0.37, 7.5; 28, 50 |

Joining showed no gain while the clients were the limit, and the cache was not measured without it, so its own gain is not known.
In a profile the readers and the nodes' socket threads took a third of the host each, and a third was idle. Why some readers stay 9 s behind is not known.

## Needless handovers

`overload-spread` made 18 handovers for a shorter path on one host, and `herd` made 3, because a leader's round trips include its own queue.
Only a member in another site is now a candidate. No later run of `herd` or `overload` made one.

## What did not help

`wake-up` stalls bids for 12 s, and for 10 s on 0.2.0, with every processor full. Half as many namespaces still took 8 to 9 s, so I suspect the dials between nodes more than the writes.
On 0.3.0 it also deposes leaders that are only starved: 1 and 7 in two runs, against none. Other tenants took 2 to 5 cores during these trials, so neither change was shown to help, and neither was kept.

| | 50,000 wake-ups: longest wait in s | 200,000/s over 10,000 namespaces for 3 s: p99 in s |
|---|---|---|
| As it is | 9.2 | 4.0 |
| A pool of at least 1 MB | 8.3 | 3.8 |
| That, and small batches wait while flights are late | 8.8 | 3.3 |

`lose-all` saves every write on both builds, and on both the backlog outlasts the load. `lose-site` was stopped after 85 s on both, while its answers were being checked, so it has no figures.
With `--scale 0.1` (20 nodes, of which 7 are lost) it has since been judged, on an overloaded host: all 140,000 bids were saved, no promise was broken, and the longest wait was 1.2 s.

## Event streams

A resumed stream gets its error as a `problem` event with status 200, because a browser gives up on any other.
A stream ends once its node has been unavailable for `timeout`. That alone failed its test: an idle leader that loses its majority never notices. So silent streams are audited, as other clients' follows are.
