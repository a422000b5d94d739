# A lone write's way from its gateway to its leader

## The problem

At full size each of 1,200 nodes is a gateway for about four writes a second, to any of 1,024 committees. So a gateway meets a committee once in four minutes, and nearly every route is new.
A new route chose its nearest member by lot. Four times in five that was a follower, which cost ten more messages: a `Forward`, four `Manifest`s, four more signatures and a `Certified`. And 0.44 of the writes opened a TLS link.

A profile on 15 machines showed that each wake-up of a thread costs about 250 µs, whatever it does. So the options are counted in wake-ups. I reckon a new link at six, from its packets. A follower on the way adds one, since its other messages share the packets of the batch and of the commit.

## The options

A node starts with about 50 links. With `d` of them, a write finds none to any of five members with the chance `(1 - d/1200)^5`. The last two columns are worked out from that, and were not measured.

| Way | Wake-ups beyond the floor | New links for each write: at 50 links, at 200, at 600 | Links of a node after an hour |
|---|---|---|---|
| The nearest member, by lot, as before | About 5 for a follower, and 6 for a link | 0.96, 0.83, 0.50 | Nearly all that its lots pick |
| Always the leader, by a guess | 6 for a link | 0.96, 0.83, 0.50 | Nearly all |
| **A linked leader, or else any linked member** | 1 for a follower, and 6 for a link | 0.81, 0.40, 0.03 | About 800 |
| Through a linked node that is no member | 2 or 3, for ever | Near 0 | 50 |
| Through a fixed node of the gateway's own site, one for each 30 committees | 2, for ever | About 95 links a node, once | 145 |

The last two were not built. In a trial's first half minute they would save 0.29 links, or 1.7 wake-ups, and cost two or three for most writes. After ten minutes the chosen way dials for one write in forty, and they would still pay.
They also put a node with no seat on a write's path, which needs a new message, a watch on that node and a way round it. What they would save is memory, since a link that stays takes tens of KB at each end.

## What is kept

- **A route that is seldom used is frugal.** It asks the leader if there is a link to it, or else a linked member in its own site, in the leader's or in any. With no link it dials its nearest member, so a crowd does not dial one leader.
  Sixteen answers beyond one a second, a follow or a busy committee end that for a minute. By then the detours have cost more than a link.
- **A committee's first member is taken to lead** until an answer says otherwise. It does lead unless something has failed or moved, and a wrong guess is only a follower that passes the write on.
- **A follower waits for the leader's certificate** if batches are rare and it has only writers. No other member hears of it. This needs no new message, so it works beside nodes of 0.6.0.
- **A link that has lost messages sends its quiet routes to one member,** and not to all five.
- **An idle link has no timer.** One task ends the periods of all links. Its gain was not measured alone.
- **A write's answer gets no receipt** on a link of version 13. That was one more packet and wake-up, five to ten seconds after each lone write. Its gain was not measured alone.

Nothing that a gateway or a client checks has changed. A follower still verifies the certificate's signatures over the statement that it has worked out itself.

## Measured

`bugs/scripts/lone-write-costs-too-much.py` has 200 nodes on one host. These are single runs of one build, which also has the other savings of this release, with one rule off at a time.

| For each write | Messages | Socket writes | New links |
|---|--:|--:|--:|
| All rules | **18.6** | **15.7** | **0.24** |
| Without frugal routes, and so without the guess | 17.9 | 15.5 | 0.43 |
| Without the leader's certificate | 22.2 | 18.9 | 0.20 |
| Before any saving of this release | 35.2 | 25.8 | 0.43 |

Idle nodes talk in bursts, so the messages are good to about 3. Without the guess alone a write took 16.2, so its gain does not show here. Only a first write with a link to the leader can gain by it.

In the simulator, a follower adds 3 messages to a write, where it added 10. `traps/ways.rs` holds that count, and whom each kind of route asks.

On 15 machines, with 5,000 quiet writes a second, new links fell from 0.44 for each write to 0.29 over 30 s. **That is not near 0,** since a network that has just been founded has so few links that most committees have no linked member.

## The prices

- A write through a follower waits for one more hop, from the leader back to that follower. Across sites that is up to half a round trip between them.
- A member that opens links to all gateways draws the rare writes of those that have no other. If it keeps them back, each gateway finds that out after 1.9 s, as before, and leaves it. Witnesses and probes are still drawn by lot, so a link earns an accomplice nothing.

## Wrong guesses

- **A guessed leader that froze was replaced later than before,** after 846 to 1,091 ms and not 593. A new route asked one further member at a time, and a majority must each find the leader silent. A linked member's silence now has all asked at once, and it takes 588 ms.
- **I took fewer than 64 batches a second for lone ones.** Sixty writes of 20 KB a second over a long link then waited for the extra hop with all their credit out, and their p99 doubled. The limit is now 32, and in a small network no other batch may be in flight.
- I expected links that are preferred to end the dials within a trial. They only halve them at 200 nodes, where 3,000 writes add few links, and it takes minutes at 1,200.
