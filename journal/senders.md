# Who may send each message between nodes

A link proves the key at its other end, and any node in the roster can open one. Random runs had a node with no seat that replayed what it overheard, but never a
member that asked for what was not its own, and nothing said that every kind of message had been thought about. So all 53 kinds were read, each for who may send it and about what.

## The table

"Member" means that the envelope names the sender's own key, and that the receiver knows that seat: from its log, from a verified charter, or on a known member's word.

| Kind | Who may send it | About what, and what checks it |
|---|---|---|
| `Ping`, `Pong`, `Clock`, `Report`, `NearlyFull` | Any node | Only itself: each is filed under the link's key. A clock counts only where its sender votes |
| `HowAreYou`, `RosterSize` | Any node | A rumour of the roster's size, good for one paced read |
| `Chain`, `ChainAfter`, `ChainPart` | Any node | Handovers, which are public and prove themselves |
| `Copies`, `Objections` | Any node | Charters, which are public. An objection holds up only a copy that has not rejoined, and the log names its sender |
| `Sound`, `Sounded` | Any node | A round trip, which counts only from a node that was sounded |
| `Ticket` | Any node | It is kept only under an operator's signature. A bad one puts its sender in quarantine |
| `WhatIsLeft` | Any node | Where the receiver's log of that committee ends. Entries go only to a voter in that log |
| `Left` | A later key of a dormant seat's node, from that seat's disk | That clearance. Entries are checked as a leader's are |
| `Describe` | Any node | The roster, which is public. At most 64 keys |
| `Listed` | A node that was asked | Only the keys that it was asked about, and only unlisted ones |
| `WhichTicket` | Any node | An app's ticket, which gives its holder no right |
| `ThisTicket` | A node that was asked | That app. It counts only if most members of a charter hold one |
| `Ask` | Any node | Its own sessions. The leader checks every signature and token. A node's own session gets policy entries without a token, and no payload |
| `Who`, `Whose` | Any node | Public facts. `Who` costs at most one ping to the leader |
| `Unfollow`, `Leave`, `Reask`, `ReaskAll` | Any node | Only its own subscriptions, or the requests that it holds |
| `Join` | Any node | A namespace that the receiver's member has called public |
| `Raft` | A member | Raft checks the term and the role. A stranger is told `Missing`, and the voters are asked about it |
| `Signed` | A voter at that index | The present term. The signature is checked against the receiver's own statement, and the standing against its own log |
| `Forward` | A voter, to the leader of that term | Any gateway's name, but the answers go back only through the sender, and blame falls only on that pair |
| `Unfollowed` | A member | Only its own subscribers |
| `Echo`, `Echoed`, `Distance` | A member | Its own round trips, which steer only who leads |
| `WhoIs`, `Introduce`, `Missing` | A member | Seats in that committee. `Missing` is answered only for a seat in the receiver's log |
| `Admit` | A member of the latest verified charter | A seat for the receiver's own disk. It never replaces a voter |
| `Dismiss` | A member of the latest verified charter | Only a seat that is in no charter and has no vote. From a learner to the leader of a restored committee, it changes only that learner's own number |
| `Offer`, `BareOffer` | A member that Raft accepts as the leader of that term | Children under that committee, and members that match a certified charter |
| `Fetch` | A member in the source's own log | Namespaces that the committee covers. No entries of a child that has left the asker |
| `OldUse` | A member | A namespace of that committee. The entries that are then fetched must be in the receiver's own log, or trimmed from it |
| `Fetched` | The member that was asked | That token. Entries are checked as a batch is |
| `Manifest`, `Certified`, `Confirmed`, `Survey`, `Warm`, `Declined` | The receiver's leader | That term and committee. A follower judges each follow again by its own policy, and checks a certificate's signatures |
| `Heads` | The receiver's leader, or for an earlier term any member | Batches that the receiver has applied. The signatures are checked before a head is stored |
| `Restate` | A member | Namespaces of that committee, of which at most 4,096 wait |
| `Serving` | A member of the latest verified charter | That committee |
| `Receipts`, `Answer` | The member that holds that request | That request. The client checks the proof |
| `Page`, `Pulse`, `Public`, `Lagging` | The member that the gateway has chosen | That committee's namespaces. The client checks the page, and the gateway does not |
| `Ended` | The member that granted those follows | Those follows, which are asked for again |
| `Relayed`, `Elsewhere` | The relay that the gateway has joined | That namespace. The gateway checks the page and its certificate |

## What was unchecked

1. **A member of a parent committee could fetch a child's private entries after the child had moved away from it.** `Fetch` asked only whether the parent's prefix covered the namespace, and a
   node that sits on both answers from one index. 0.2.0 has the same check. Now the source refuses entries of a child whose birth it has applied and holds on record, unless the asker sits on that child.
   - Refusing all that is carved out would have been simpler, but catch-up must carry a child that is not born yet.
   - Leaving such namespaces out of the list would be wrong. If the birth is recorded in mid-catch-up, the asker would then make the child without its entries. A refusal only makes it start again.
2. **Any member could answer a full member's question about dropped entries,** given its token, and tokens count up. The answer trims a disk. Now only the member that was asked is heard. This has no script of its own.
3. **A grant lowered a relay's mark before its sender was looked at,** so a former member could make a gateway leave a good relay. Now only the chosen member's grant does. This has none either.

## What is left

- Members are trusted. One can introduce any node, claim short round trips to draw the lead, or give a full member floors that are too high.
- A gateway or follower that has carried a query can [repeat it](bugs/relay-reuses-readers-token.md) until its token expires.

## The test

`crates/sim/tests/traps/senders.rs` finds the kinds by what decodes, so a new kind fails it until it is given a row. It records an eventful run, and sends each kind to a leader, a follower and a gateway:
from a node with no seat, from that node in a member's name, and from a follower where only the leader or the chosen member may speak. Nothing may come of it but the listed answer to the forger.
It fails with any of four checks removed. The run yields real bodies for 32 kinds, one more is written by hand, and the other 20 go blank, which is a weak test of those that carry a chain, a ticket or a listing.
