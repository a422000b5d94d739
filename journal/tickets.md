# Tickets are checked by one node, and limits are for one node

## The problem
Anybody can make a key, so with no gate anybody can fill every disk. Yet whether a write is accepted may depend only on its namespace's log, and no write may wait for the roster.

## Options
1. **The ticket goes in the first entry.** Every member would have it for ever. But the namespace's ID would no longer follow from owner and name, or else the write's
   format would change, and followers would have to agree on who is an operator. Not built.
2. **A count for the whole network.** It needs a shared counter on the path of every write. Not built.
3. **The client shows the ticket to its node, which shows it to the leader, and each member counts its own disk.** Built. What an operator fears is a full disk,
   and this limit is stated in just those terms.

## Details that mattered
- The app is the key that signed entry 1, not the first owner. Otherwise anybody could name a victim as a co-owner and spend its quota.
- A gateway checks the ticket, but leaves "no ticket" to the leader, so that repeating a saved creation still gives its number after the ticket has expired.
- Counts go into the same index update as their entries, so replay after a crash neither loses nor repeats them.
- The leader adds what it has let through but not yet committed. Otherwise a bulk creation would overshoot by all the batches in flight.
- Writes come in runs of one namespace, so the last app is remembered, and an ordinary write costs a comparison of keys.

## Several leaders fill one node

Up to 0.4.0 each leader went by its own node's count. A node follows many leaders, so [it held up to four times the limit](bugs/ticket-limit-overshoots.md).

| Option | Why not |
|---|---|
| Say that the limit is for each leader | It is a weaker promise, and tells an operator nothing about its disk |
| Give each committee a fixed part of the limit | A lone namespace would get a sixteenth of it, and a limit of 10 would allow none |
| Followers report their counts, and leaders go by the highest | Leaders that act at once all see the same room. A bulk creation overshoots before any report comes |
| A follower withholds its acknowledgement | It would stop the app's neighbours, and a majority commits without it |
| Ask every member before each write | A round trip to the furthest member for each quiet app's write |
| **Members lend their room for a few seconds, and leaders have a small overdraft** | Chosen |

- A loan is never given back or stored. It lapses, and what the member counts meanwhile is taken off its loans, so that room is not counted twice near the limit.
- The overdrafts of all nodes together are 1/128 of the limit on bytes, which members keep back. With 10 GiB and 1,200 nodes that is 70 kB for each leader, so a quiet app asks nothing. Namespaces have no overdraft, so their limit is exact.
- A quarter of a flood's writes timed out as busy in the first test. Two guesses at wasted loans changed nothing. The limit had been reached in a tenth of a second, and the gateway was slowing a key that is over its quota, as it always has.
- A leader counted only a write's payload until it was committed. It now counts what the members will.
- A voter that is silent for a second is passed over, or one dead node would stop every creation. It can then pass the limit when it catches up.
- A leader that restarts forgets its overdrafts, and so can run them again.
- Any strict limit for each node lets a member stop an app by saying that it is full. That is a stall and loses nothing, and a lying member could already cause one by taking the lead.

## What a node can still be made to hold

A node does not lend what a move or a repair brings it, or what is written while it is silent or behind. Three cures were weighed, and none was built.

| Cure | Why not |
|---|---|
| A newcomer declines a committee that would take it past a limit | It blocks a repair for all the committee's other apps |
| A leader holds a silent member to the room that it last had | A dead node that was nearly full stops the app until it is replaced, whatever the app trims |
| A member that is behind lets no loan lapse | Loans are four times the demand, so one slow member stops the app with most of its room unused |

What stays has a bound. A committee writes only while a majority answers, and those members lend no more than the limit. So a node holds at most the limit for each of its committees, and once it has caught up it stops them all.
`a_node_that_was_away_holds_one_limit_for_each_committee_and_then_stops_both` and `a_move_passes_a_limit_by_what_it_brings_and_no_more` show it.

## Tickets that a host can sell

An app that stopped paying could not be stopped, and nobody could see its use. A ticket may now lapse, and its operator may withdraw it.

A lapse is a field of the ticket, and leaders hold it against the log's time. Tickets lie in journals, index rows and backups with no tag of their own. Their first byte is a key's type, which is always 0, so one that lapses begins with 255. Any other keeps its bytes.

The hard part was the renewal. A ticket travelled only with a creation, and an app's guests create nothing. It must reach every committee that holds one of the app's namespaces, and nothing lists those.

| Way | Why not |
|---|---|
| Post each ticket to the roster | 30,000 apps that renew monthly add over 100 MB a year to a log that every new node reads whole |
| Clients send it with each write | Guests do not have it |
| `ticket use` calls every node | The SDKs would each need the same, and a node that is down misses it |
| **Each node passes a ticket that is news on to its neighbours, and a leader asks them before it says "lapsed"** | Chosen |

The first version let any operator make every node keep 300 bytes and check a signature for each app that it invented. Now each operator has its own share of a node: 8 checks a second after the first 256, and its latest 1,024 tickets in memory, which is about 20 MB for 70 operators. The node that is shown a ticket starts only 2 a second, and keeps the rest, so one host's renewals through one node are delayed and not dropped. A host that sends thousands through many nodes at once can lose some, and the app's cure is then to repeat a creation. The share is spent only after a good signature, so nobody can spend another's. It was not measured at 1,200 nodes.

A withdrawal does go to the roster. It is rare, the app has no wish to carry it, and a node that was away must not miss it.

**Use** is counted where the app is known, which is at members. A leader counts the batches that it has had certified, so a write counts once. A member counts the pages that it sends, and does not know how many readers a gateway has.
Stored bytes and namespaces were counted for each disk already. An exact total would need a count for each app in each committee, kept through every carve-out. `usage` divides the sum by the usual number of copies, so a namespace on seven members in a network of five counts as 1.4.

A node shows its counts only for a token that names no query. Every node that carries a read holds a token that does.

## What it lacks
A block holds only where the operator's node leads: a follower that refused batches would stop the app's neighbours too.
