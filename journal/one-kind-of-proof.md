# One kind of proof

## The problem
A client must be able to believe five things without trusting its gateway: a write's number, the number
of a write that it has retried, a refusal, "this is the latest entry", and a change of a committee's
members. The starting design proved the first two by inclusion in the namespace's Merkle tree, the third
by a list under the batch's root, and kept certificates on disk for reads.

Working through a retry after a failover showed the cost. A duplicate's receipt needs an inclusion proof
for an old leaf, so the leader would read interior hashes from disk on the write path, at the one moment
when thousands of retries arrive together. Reads had a like problem: a batch that one leader sent and the
next committed has no certificate (trap 12), and neither has an entry that came by catch-up.

## Options
These were weighed on paper. Only the last was built.

| Option | A receipt's hashes, at 9 million entries | Disk on the write path | Kinds of proof |
|---|---|---|---|
| Inclusion in the namespace's tree | up to 24, plus the head's path | for every duplicate | 3 |
| A certificate stored with each batch, for reads | | none | 3, and a reader checks 3 signatures for each 20 or so entries |
| Everything is an item of a batch | about 5, for a batch of 20 | none | 1 |

## The choice
A batch yields a list of items: a receipt for each write that it settles, a head for each namespace that it
touches, and any charter. Members sign the root of that list. A duplicate or a refused write goes into
the batch without its payload, so followers judge it again before they sign for its verdict.

No certificate is stored but a handover's. A query makes the leader restate the head in its next batch,
which is also what makes it fresh: a leader that has been cut off gets no signatures, so it answers
nothing (trap 13). A page ties old entries to that head with two lists of subtree hashes.

## What it costs
- Each member hashes one more leaf and one more node for each write.
- Every query is a round of consensus and a few dozen bytes of journal. Queries share batches with writes.
- A committee without a majority serves no reads, not even of old entries.
- A receipt says "the committee signed that this write is entry N". It is not a path into the tree, so
  showing that a committee lied takes the receipt and a page that holds N.
