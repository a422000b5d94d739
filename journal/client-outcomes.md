# How the client keeps its outcomes true

## The problem
An application that hears "refused" bids again, so a false refusal doubles a bid. The client cannot trust its
gateway, its own clock or the gateway's clock, and it has to keep an order while it retries.

[What a client believes](what-a-client-believes.md) later tightened the bound on a node's time, and found the rule for writes behind a refused one to be wrong.

## Whose clock sets a deadline
The first plan was the gateway's, from its greeting, with corrections from `Expired` and `DeadlineTooFar`. Working
through it showed that the two errors are not alike.

- A deadline that is too early gets a certified refusal. Those bytes are dead, and signing again is safe.
- A deadline that is too late gets an uncertified "not yet". The bytes come alive when log time draws near, and
  whoever holds a copy can land them. Signing again under a new automatic ID could then double the write.

So the client errs early: it takes the gateway's time, but no more than four minutes ahead of the local clock, and
it signs again only after a certified `Expired` that came before the write's lifetime had run by the monotonic
clock. `DeadlineTooFar` may set the clock back, never forward. Corrections are kept for each committee,
since one committee's log time may be a year ahead while the next is right. A test sets the local clock and the
gateway's a year out each way, and log time a year ahead, under 100 ordered writes. All are saved once and in order.

What is left: with the local clock and the gateway's both far ahead, one write is "not yet".

## One proof for many receipts
A reply carries one Merkle proof for all of a connection's verdicts in a batch, and the client rebuilds the leaves
from the writes that it holds. If one of them has just timed out, the proof cannot be checked for the others.
Keeping the hashes of closed writes would narrow that window, at the price of another bounded table, and would still
need a fallback. Only the fallback is built: the others are sent again and get their first numbers. A receipt's own
proof is cut from the shared one on demand, so a write that nobody wants a file for pays nothing.

## After an ordered write fails
| Option | Why not, or why |
|---|---|
| Sign the successors again and skip the failed one | The log gets a hole that the caller did not ask for |
| Let each successor find its own outcome | They wait on a missing predecessor until its deadline, 30 s |
| Fail them all at once (built) | The log holds a prefix. After a refusal, only the refused bytes bear the ID that the next write waits for, so refusing it too is proved by the same certificate |

A write names its predecessor only while that is still open. Otherwise the first write after an idle hour would send
every member to disk for an old ID.

## When to leave a node
The first rules were fixed: a ping unanswered for 750 ms, or a request open for 2 s, doubled after each failure and
reset by any proved answer. They passed every test with lying and frozen nodes, and were wrong for honest slow links.
A ping waits behind a page, so a link that takes 3 s for a page was dropped, and the reset threw away what the
doubling had learned. A long queue that kept moving also looked like a stall. Now the limits are at least three times the
slowest recent ping, and a request's wait counts only from when it became the oldest. In the tests, the 3 s link
carries 51 pages with two changes of node, and a 20 s queue causes none.

A relay that answers pings and withholds live pages cannot be seen at all, short of asking. Asking costs the committee
a batch, so each connection asks about one quiet follow a minute.

## What the simulator found
The scripted node missed two faults. The lowest size that an answer may show was raised at each resending, so a late
answer to the first sending was called a lie. And a follow that had lost its right went on getting the live pages of
another reader on the same connection.
