# Deputies: taking readers off the leader's link

> Deputies and seals were removed in 0.3.0, when [every member began to serve its own gateways](members-face-gateways.md).

## The problem

The auction is about 19 MB/s. Its leader sent that to four followers and to each of twenty readers' nodes, which is 450 MB/s, and [on separate machines](across-sites.md) that was all that its link carried.
A reader that missed a live page then fetched it from the leader too, so falling behind took more of the bandwidth whose lack had caused it. Tidewell left 9% of its bids unsaved, and T3's readers were 38 s late.
On one host loopback had hidden all of this.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| [Relays](relays.md) for private namespaces | A relay checks every page's hashes and certificate before passing it on, and holds payloads on behalf of readers that it does not know. A revocation would have to overtake the tree |
| Readers follow a follower | Each member would have to judge rights and keep readers. A follower cannot tell that it is current, so it could serve a revoked reader |
| Gateways share one fetch among their readers | It helps crowds behind one node, and not twenty nodes with a reader each |
| **The leader decides, and followers carry** | Followers already hold every batch, so a short order replaces a copy. It costs a hop and new kinds of message |

## What makes it safe

- **A deputy keeps nothing about readers.** Each order names a section of a certified batch and the gateways to send it to. With no order, nothing is sent.
- **A page from a deputy cannot overtake a revocation,** though it takes another path. The leader seals each page with a secret that it shares with that gateway alone, and changes the secret whenever it ends
  a reader there. The new one follows that news on the leader's own link, so a later page is worthless until the gateway has stopped the reader.
- **The seal also spares the gateway a check of the certificate.** A range has no seal: the leader sends the head, the deputy the entries, and the gateway checks that they fit.
- **A deputy that keeps pages back is found by the relays' pulses,** and one that lags in the log gets no readers.
- **Readers give way.** While batches take over twice their quickest time, the leader sends at most three copies, and ranges have a budget.

Within one site the extra hop shows in the wait, so there the leader goes on sending by itself until batches begin to queue. `docs/limits.md` of 0.2.0 has the thresholds.
The scripts are in `crates/sim/tests/traps/deputies.rs`.

## Measured

T3 on [15 machines in three sites](across-sites.md#the-machines), with 20 readers, on `013b9dd`. The third row is the second's network and seed with `version = 2`, which has no deputies but does let readers give way.
"Sent" is all that left the leader's machine, with the final read of the log. Every bid was saved, with no violation.

| | Leader's round trips | Receipt p50, p99 | Reader p50, p99 | Sent |
|---|---|---|---|---|
| Deputies | 20, 28 ms | 60, 584 ms | 62 ms, 8.5 s | 6.4 GB |
| Deputies | 20, 35 ms | 59, 249 ms | 62 ms, 1.4 s | 4.7 GB |
| **None** | 20, 35 ms | 84, 320 ms | **15 s, 24 s** | **20.1 GB** |
| Deputies | 20, 28 ms | 60, 288 ms | 63 ms, 2.1 s | 6.1 GB |

Giving way alone protects the writers: before it, and on another set of machines, their p99 was 2.2 to 8.4 s. Deputies are what let the readers keep up. Tidewell now holds with its twenty readers.

**The tail is still far from the target.** In the second and fourth runs most seconds between spikes had a reader p99 of 70 to 100 ms, and some had 130 to 750. The spike to 80,000 bids a second puts readers 2 to 3 s behind,
and they take 3 to 6 s to return. I did not find which link fills then.

**A wrong guess about the first run.** At p99, readers were a second behind from the start, and 8 s behind after the spike. I suspected that a late reader cannot fetch faster than the auction writes.
But `ss` showed that the tunnel between one machine and its site's load machine had spent 92% of its busy time waiting for the receiver, and carried 35 MB/s where two readers need 38. That is the last hop, from a gateway to its readers.

## What it cost

It brought [one bug](simulator.md#bugs-found) within reach of private namespaces: pages no longer come in order, and a full queue kept the last and not the largest.
On one host the auction's figures were no worse.
