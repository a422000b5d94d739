# When the TypeScript client gives up on a node

## The problem

The client hung up on a node after 1.25 s of silence, and doubled that limit until the next answer reset it. Over a relay with a round trip
of 2 s, every bid cost a new connection and took 7 s. At 512 kbit/s a page of 1 MB is 16 s of silence, so it never arrived. Time was counted
in ticks, so that a blocked thread would not count against the node, and a hidden tab's slow ticks stretched every limit.

## Options

| Option | Why not, or what it gave |
|---|---|
| Keep the doubled limit for longer | The first slow bid still loses its connection. A dial over that link takes 5 s, so the next one fails too |
| Count bytes as signs of life | A browser's WebSocket shows nothing until a message is whole. The two platforms would have had different rules |
| **Dial another node, and switch only if it answers first** | Chosen. Three bids over the 2 s link took 2,010, 2,002 and 2,004 ms, with one spare dial |

Only the last was built. With it a wrong suspicion costs one dial, so the limits can use the real clock, and the count of ticks went.
Dials overlap too, so an address that drops packets holds up the next for 1 s.

Two cases need more than a race.

- **A large message.** A new connection's greeting can overtake a page on the old one. So while a page or a large write is owed, silence may last
  as long as that message takes at a third of the measured rate, or at 384 kbit/s. Alone, that would give a frozen node 22 s. A ping therefore
  goes ahead of the request, and the allowance applies only if the node has spoken since.
- **A node that answers pings and nothing else.** A limit on a request's age has to guess how long the link's queue is. A ping travels behind
  the request, so the client counts from the first ping that came back, and only up to the last one. That needs no measurement.

On the same relay, 1 MB in 1,000 entries arrived in 19 s over one connection, beside other tests on a busy host. The link alone takes 18 s with the entries' signatures.

## Wrong guesses

- Forgetting the network's time when the wall and monotonic clocks part seemed right for a machine that has slept. A clock that is set an hour
  ahead looks the same, and the next write then had a deadline an hour away. The estimate now stays on the monotonic clock, which errs early.
- A URL rested for 10 ms after any failure. Behind a balancer, that was enough for a hidden member to be dialled first, at a cost of 1 s.
- `flush` gave the last write's outcome, on the ground that a saved write implies its predecessors. Seed 7 of the chaos test had the last one
  saved and an earlier one not reported so. With named writes the implication is false too, so `flush` gives the first failure.

## A key that is no key

Grants check that each key is a point of the curve, so that a secret key cannot be published by mistake. Decoding a point with the library takes
150 µs, which is 30 s for 200,000 bidders. A Jacobi symbol gives the same answer in 32 µs. The test for the prime-order subgroup takes 1.5 ms,
and is kept for lists of up to 16 keys.

## What the budget for reading cost

Past the budget, a read starts with the head alone, so a quiet namespace takes two questions. For 3,000 namespaces of two entries, processor time
went from 2.9 to 3.1 s up to 4.0 to 4.2 s. The answers of one batch all carry one certificate, which was checked for each. Checking it once brought
that to 2.1 to 2.8 s, and a follow of them from 3.7 to 4.2 s down to 1.4 to 2.1 s.

One writer and one reader cost what they did: medians of eight alternating runs of 50,000 writes were 150 µs a write and 8.3 µs an entry before,
and 149 and 7.8 after. The host's load average was about 30, and single runs were up to a quarter away from the median.
