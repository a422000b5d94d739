# A failover at peak

Unless a section says otherwise, its figures were measured on commit `786e8e4e`.

## The problem

T5 allows any writer or reader 250 ms when a leader is killed over three sites, and 600 when it freezes. In one site it allows 50 and 400.
A patched build noted the time of each suspicion, election, offer, batch and grant. It ran 15 nodes on 32 cores without IFMA, with five members, three readers and 40,000 bids a second under a closing time.
Sites were made by proxy, with round trips of 20, 28 and 35 ms. Other tenants took 2 to 4 cores. These are single runs, in ms after the old leader's last batch.

| | Killed, one site | Killed, three sites | Frozen, three sites | The floor between sites |
|---|---|---|---|---|
| The followers suspect it | 29 to 30 | 42 to 47 | 325 to 383 | One way, or that and 325 |
| A new leader | 33 | 123 | 437 | Two round trips more |
| Members offer to serve | 34 | 147 | 451 | One way more |
| The first batch of bids | 41 | 170 | 503 | One way more |
| The longest wait | 96 | **585** | **1,530** | A round trip more, and the bid's age of 50 |

The election was near its floor, and most of the wait came after it. For 160 ms the new leader made batches of about 256 bids, up to 45 ms apart. Each gateway's credit had started again from 96 KiB, and the backlog grew faster than the credit.
A killed process took 25 to 30 ms to close its sockets, most likely because the kernel frees its memory first.

## What each change gained

`traps/failovers.rs` has the same sites in the simulator, at a fiftieth of the load and of the first credit. Each figure is the longest wait of a writer and of a reader, in ms.

| Change | Case | Without it | With it |
|---|---|---|---|
| A gateway keeps its credit when it changes member | Killed, the worst of five leaders | 261, 297 | 207, 234 |
| A gateway asks for a reader's gap along with the new grant | Killed, the first leader | 150, 181 | 150, 139 |
| A site's only member stands last | Killed, where it had won by its lower name | 207, 191 | 149, 178 |
| A client leaves a brisk node after 350 ms of silence, and not 1 s | Frozen, with clients on the leader, the worst of five | 1,055, 1,055 | 534, 599 |
| A member whose disk lags stands last, and offers reluctantly | Killed, while its heir's flushes take 300 ms | 296, 1,129 | 175, 205 |

A node is brisk if it is near and has proved 16 answers in a row with no pause of 100 ms. One pause that ends brings back the old limits. The price is that a gateway's first stall of over 350 ms sends such clients away once.

Then one build ran on processes, on a quiet host, with the first four changes off and on in turn. In the frozen runs every node had writers. These are the longest waits.

| | Off | On: writers | On: readers | Target |
|---|---|---|---|---|
| Killed, three sites | 1,034, 442, 1,211 | 210, 266, **1,012** | 213, 313, **1,016** | 250 |
| Frozen, three sites | 1,179, 1,155, 1,137 | 730, 779, 709 | 1,059, 818, 729 | 600 |
| Killed, one site | | 133, 44, 55 | 127, 47, 57 | 50 |
| Frozen, one site | 1,092, 1,108, 1,102 | 467, 453, 466 | 515, 493, 484 | 400 |

**So T5 is met in the simulator and missed on processes.** Three kills of six between sites cost a whole second, and that was not traced. In the one with a trace, the new leader was making full batches after 164 ms.
My guess is a follower whose tail the new leader cut. It must load the namespace again, which took about 300 ms after a restart, and a lagging member keeps the requests that it has.
A cure would take the cut batches out of the tip, or have a member that must reload give its requests back.

## Why readers trail writers after a freeze

On [separate machines](waits-between-sites.md#the-record), a frozen leader cost readers up to 2,406 ms and writers 894. The simulator had missed it because its bids were 7 bytes and its links had no limit.
It shows a like lag with 800 bids of 2,000 bytes a second, 16 readers on as many nodes, and a limit on each member's link. The leader is its site's only member.
These are the longest waits of a writer and a reader in the 1.5 s after the freeze, in ms. Each is one run of one seed. A calm reader waited 65 to 71 at most.

| | Links of 40 MiB/s | Of 20 MiB/s |
|---|---|---|
| As it is | 567, **1,106** | 636, **1,301** |
| No bridges | 542, 920 | 619, 1,123 |
| No window for readers' bytes | 562, 929 | 790, 1,565 |
| No bound on the large ranges that are on their way | 567, 836 | 624, 1,184 |
| Neither the window nor that bound | 651, 818 | 908, 1,229 |
| A delay of under 300 ms leaves the window as it is | 567, 1,106 | 636, 1,301 |

A trace of the first cell gives these times, in ms after the last page before the freeze.

| Time | What happens |
|---|---|
| 410 to 440 | Nine gateways get their grants behind the writers' backlog, so each lacks 160 to 190 entries. The five that had no gap were granted before it |
| 440 | All five gateways of the leader's site have chosen one member, which now serves ten. Another serves four, one serves one, and the new leader none |
| 470 to 760 | That member sends five bridges of 400 KiB, one after the other |
| 860 to 1,220 | **It sends the same five ranges again**, because each client asked for a fill when it saw its grant |
| Until 1,190 | Its oldest parcel grows older, to 667 ms. The window stays at 1 MiB for each round trip of 44 ms, which is 57% of the link. Each sounding counts as 23 ms late, which is neither clear nor full, so the window neither grows nor shrinks |

So there are three causes: a gap is sent twice, gateways crowd on one member, and the window does not grow under its own bursts. No single switch brings readers near 600 ms, and removing the window costs the writers on the thinner link.
I had guessed that one slow sounding collapses the window. The last row shows that it does not here.

**Nothing was changed, and none of this is confirmed on processes.** The next steps are to let a fill wait for the bridge that covers it, and to spread a window's bytes over its round trip.
In the simulator, each live page may replace an earlier one that is still on the link. That was switched off here, since a node does so only past 4 MiB. With it, over 2.5 s, the first row's readers waited 1,770 and 2,150 ms.

## Where the rest of the wait lies

With [deputies](deputies.md), a busy gateway has open links to all members, so no failover waits for a dial. In the simulator, the longest waits over three leaders are 150 to 205 ms for a kill, and 492 to 615 for a freeze. The best-placed leader's freeze has these parts:

| Part | ms |
|---|--:|
| The oldest bid's age when the leader stops | About 45 |
| Silence until a ping, and the ping's time-out | 326 to 338 |
| Two rounds of votes | 57 |
| An offer, the bids again, the clocks, and the first certificate | 43 to 60 |

So all but the silence is at its floor. The 15 machines had 780 to 790 before deputies. The simulator lacks what may explain the difference, none of which was traced: dials, a time-out that stretches to four times the leader's latest pong, and a backlog of 20,000 bids on links that had carried only signatures.
A first ping after 25 ms of silence, in place of 75, would save 50. It was not tried, since starved machines' round trips reached 326 ms, and each such stall would then cost an election.

## Not built

| Option | Why not |
|---|---|
| Members keep their unanswered writes for the next leader | In the simulator's trace a gateway's writes are back at its member 1 ms after the offer |
| Writes travel with the vote | It would save a round trip, but under a closing time the leader then needs one to read the clocks |
| A pre-vote from a shorter log counts as a grant | Two members could then both stand, and split the vote |
| A node that is cut off sends its clients away | In the simulator its writers wait 2.1 s and its readers over 3, which is now the worst single fault. It must first tell a cut from a full link |

## Two faults, slow flushes and few cores

| In the simulator, over three sites | Writer, reader |
|---|---|
| The leader's site is killed; loses power | 228, 296; 544, 611 |
| The leader is killed, and its successor 70 ms later; or that one freezes | 268, 290; 589, 640 |
| The leader is killed and a follower freezes; both freeze | 418, 467; 517, 545 |
| The leader is killed, with every flush at 20 ms; at 100 ms | 271, 452; 776, 1,097 |

With the nodes and the load on six cores, 40,000 bids a second had a p99 of 122 ms. On three cores shared with compilers, an earlier build saved under 1,000 a second at five requests a write, and most bids expired. That was not traced.

## Many elections at once

A node used to start 128 elections every 40 ms, and the auction's batches then showed gaps of 25 ms. It now starts 32, and then 1,600 a second evenly. A committee that somebody asks for still goes out of turn.
With 3,000 committees on the killed leader, the bids' longest wait was 168 ms before and 111 after, and that of the other namespaces 460 and 487. These are single runs of different builds on different hosts, so they do not show this change's own gain.
`lose-operator.toml`, for 6 s with 20,000 quiet namespaces, cost a bid at most 160 ms and a reader 177.

## After an outage

[The longest wait of 14.3 s](staying-level.md#after-an-outage) looked like a timer. I suspected dials and TCP's back-off, and the trace showed neither: the leader worked flat out from the second second, and no connection closed.
The likely reason is that each key has one connection, and the hottest key makes 7% of the bids. Connections take equal turns, so its oldest bids leave when all others are done. That is fair, and stays. The drain is bound by the members' checks.

| All 15 nodes are killed for 10 s | Drained a second | Longest wait | Normal again after |
|---|---|---|---|
| Before the four-lane check, on a busy host | 70,000 to 130,000 | 17.4 s | Not in 8 s |
| After it and other savings, on a quiet host | 180,000 to 220,000 | 12.4 s | 4 s |

`lose-all.toml`, with its 200 nodes and 200,000 quiet namespaces on 32 cores without IFMA, was normal again 8 s after the nodes were started on `9f03475f`. With steered clients it took 9 s, and 10 for readers. Each is one run, and the longest second's p99 was 14.8 and 17.3 s.

A site that was lost for 10 s cost at most 301 ms, and its return raised the p99 from 77 to 97 ms for 4 s.

## Floods

One run each. In `flooders.toml` on 120 nodes, a revocation's p99 was 18 ms and a bid's 32, against 33 with no flood, so T7 is met.

With 350,000 writes a second over 10,000 namespaces for 2 s, all were saved at 1.05 requests a write, the longest after 1.5 s. The neighbours' p99 rose from 25 to 372 ms, so T15 is missed for them.
No queue is long in such a flood, so none counts as bulk. Counting every queue of two writes as bulk gave them 347 ms, and the flood 2.3 s, and was dropped. A batch's flight had a p99 of 102 ms, so most of their wait is elsewhere.

## Without bridges, and with cut data rolled back

The changes above were brought to a later build without bridges. Two more came with them.

- **A follower whose tail is cut rolls its namespace back in memory.** It used to drop the namespace, wait for its index and load every key of the policy again. It now keeps a savepoint before each batch that is not committed: the tree's frontier, the closing time and the time of the last data. Write IDs are only appended, so the last are taken off again. A cut change of policy still loads the namespace.
- **Gateways return to their own follower, and spare the leader.** [Herds](herds.md) has that.

Both builds ran in turn on a quiet host with 32 cores and no IFMA: 15 nodes, five members, 40,000 bids a second from 200,000 keys through every node, six readers, and the fault in the fourth second. Both already kept their credit through a failover.
These are the longest waits in ms.

| | Before: writers | readers | After: writers | readers |
|---|---|---|---|---|
| Killed, three sites | 319, 301, 278 | 430, 353, 426 | 301, 259, 351 | 362, 276, 534 |
| Frozen, three sites | 1,161, 1,146, 1,118 | 1,249, 1,119, 1,156 | **792, 678, 658** | **1,011, 843, 836** |
| Killed, one site | 81, 97, 73 | 104, 95, 95 | **57, 55, 63** | 82, 78, 92 |
| Handed over, three sites | 230, 195, 244 | 354, 291, 293 | 421, 250, 232 | 572, 360, 303 |

No kill cost a whole second in either build, so the reload is **not shown** to have been the cause of those. In the simulator, a follower whose reads hang now goes on after a cut, and did not before.
The kills between sites and the handovers did not get better, and the heir of a handover was drawn anew in each run.

**Not built: telling the heir to stand before it has acknowledged the last batch.** It would begin the election a round trip sooner. But the batches in flight would then get no certificate, and their writes are a round trip older, so the longest wait would be the same.
