# What a client believes, and what it takes on

## The problem
The nodes kept their promises and the clients undid them. Scripts with a lying gateway hid a revocation from a "proved" policy, collected read tokens
for 500 days ahead and made false evidence of a fork. With honest nodes, a retry by a printed ID landed twice, a refused write was saved later, and a
cursor past the end of a restored log was met with silence. [The contract](../docs/clients.md) is the result of asking, for each reply, what is believed without proof.

## A digest without a kind
A write's digest covers a hash of its content, so a change can be relabelled as data whose payload was stripped.

| Option | Why not, or why |
|---|---|
| Put the kind in the digest | Every stored signature, leaf and receipt would need the old rule beside the new, and old entries would stay open to the trick |
| A second Rust type for stripped writes | It checks nothing by itself, since both types decode from the same bytes, and the node's batches hold both kinds in one run |
| One rule where proofs are read (built) | A payload or an invitation proves that a write is data. With neither, `proves_its_kind` is false: policy pages refuse it, a receipt shows no write, and fork evidence is reduced to a type that has no kind |

False forks came from excluding creations by their kind. They are now excluded by their number, 1, which the certificate covers.

## A wrong guess: "only the refused bytes bear that ID"
0.2.0 refused every write behind a refused one. But the application is told the ID and may retry it with other bytes, after which a gateway's copy of the next write lands.
Waiting for each successor's own verdict takes up to 30 s. So a successor is refused only if its bytes never left, and they are then withheld, or if the certified reason
bars it too. An expired automatic ID proves the loss of the very next write only, which was not worth a third case.

## Where a write takes its place
An `async fn` does nothing until it is polled, so the order was that of the first polls, and a cancelled call left a gap. The two cures were to fail the writer
when a waiting call is dropped, or to take the write at the call. With the first, the same program fails or not by how full the window is. The second is how
`Client::write` already worked.

The first version counted every write under one lock for `Client::flush`, which cost about 0.7 µs a write. The count now lives on the connection's task.

## Time
The gateway's word could carry a deadline four minutes ahead, and a token any distance. It may now move the time 5 s past the local clock or a certified time.
That leaves a reader whose own clock is an hour slow, who needs a certified time and has no token that works.

| Source | Why not, or why |
|---|---|
| The roster's head | It can be replayed, and its committee may be down |
| A write that has already expired | A deleted namespace refuses it before it looks at the deadline |
| The head of a random neighbouring ID (built for `time()`) | It needs no token, and no old answer fits it |
| The namespace's policy from past its end, which nodes now give without a token (built for tokens) | It comes from the right committee. A replay can only make a token too early |

The neighbour first served for tokens too, which was wrong. A namespace with its own committee gets its parent's time that way, and simulated runs in which
the two were a year apart (seeds 69, 502 and 4577 at the time) never got a token that worked. The head shows a stranger nothing that was secret: `Locate` gives the size,
the policy is public, and the root covers signatures, so it confirms no guess at a payload.

A greeting that waited in a paused process set the time back for good. A greeting now gives a range, as wide as its round trip, and the local clock is moved only as far as that range.

## Floors
A running follow kept the floor of its first sending, so after a restore it accepted a lower head and waited. The floor is now taken afresh on each connection and at each audit.
One low head may be a replay, and an error for it would let any gateway end a read with a false claim about the log. Treating every low head as a lie, as 0.2.0 did, changes node for ever. So the
second or third in a row is the error.

## Tests
`interruptions.rs` cancels, times out, closes, revokes or refuses at each of 36 points of an ordered writer, under 4 seeds. It then retries the failed ID, replays every copy that the gateway saw,
and holds the log against what was reported. The scripted committee had answered a follow of an absent namespace with a head, where a real one declines. Once it was made true,
it showed that such a follow changed node every few seconds until it timed out. The client now asks for the head.
