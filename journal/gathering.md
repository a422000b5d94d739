# Gathering work

## The problem

In 0.4.0 every stage ran as soon as it could. A bid in the auction took 4 turns of the core and 4.6 switches between threads, batches held 48 bids, and the leader's signature jobs held 5.
Any saving was spent on smaller batches, until the host was full.

## The design

- **One socket thread** reads all that is ready, takes one turn and sends. It keeps the core's deadline too. Once it has worked for more than 60% of the time ([since changed](wake-ups.md)), the node goes *wide* for 25 ms to 3 s: connections move to helpers, and the standby takes the turns.
  That counts processor time, since a starved node must not answer by spending more. The thread that waited awake in a rush is gone.
- **The beat.** Once a node's leaders together have 2,000 writes a second, they wait after each round of batches for 300 µs a member and 150 µs a gateway, and at most 6 ms. Both costs are estimates.
  So three members with their clients on the leader wait 1 ms, and the auction waits 6.
- **The tick.** On a busy leader's word, a gateway leaves its clients unread until the next receipts come, and a member reads its gateways twice a beat. A node with less than one request a tick does not wait.
- **Whole jobs.** A batch is split only above 64 signatures, not 16.
- **Goodwill.** Each write that a busy committee saves earns its connection two that the gateway does not check. The leader blames a forgery on its connection, and the gateway then checks everything for 60 s.
  So a forger can take a gateway back to 0.4.0's cost, and costs the leader one round trip of spoiled jobs a minute for each gateway. A dishonest node can spoil jobs for 3 s in every 33, where it could spoil one.

## What was measured

Release builds on 32 cores **without IFMA**, alternating with 0.4.0, for 2 or 3 s a run. No run broke a promise. The new build also has the rest of 0.5.0 so far.
The auction is 40,000 bids a second through 50 gateways, with 20 readers, but on 100 nodes and beside only 1,000 namespaces.

| The auction | µs a bid | Members | Gateways | Reader's median, ms | p99 |
|---|---|---|---|---|---|
| 0.4.0 | 452, 503, 517 | 225, 260, 266 | 192, 209, 214 | 81, 35, 29 | 374, 88, 80 |
| One socket thread | 481 | 260 | 183 | 22 | 50 |
| And the beat, with whole jobs | 470 | 241 | 191 | 28 | 53 |
| And the tick | 410 | 243 | 127 | 21 | 32 |
| **And goodwill** | **380, 359, 388** | 251, 237, 252 | 93, 86, 96 | 21, 19, 21 | **32, 28, 32** |
| All, with a beat of at most 4 ms | 413 | 262 | 103 | 18 | 35 |
| All, with 9 ms and jobs of 128 | 342 | 222 | 85 | 22 | 32 |

0.4.0 fills this host, which gathers work for it by force. So the gain shows more in the p99 than in the cost.

| Other loads: µs a write; median and p99 in ms | 0.4.0 | Now |
|---|---|---|
| 120,000/s of 64 bytes, 4 gateways | 175; 42, 85 | 117; 32, 66 |
| 10,000/s through 300 gateways | 1,139; 5.4, 8.3 | 686; **10.9, 18.8** |
| 10,000/s in three sites, to a reader | 736; 30, 41 | 453; **41, 54** |
| 40,000/s with clients on the leader of three | 181 to 190; 4.5 to 7.6, 6.9 to 13.4 | 130 to 132; **8.3 to 9.0, 13.1 to 14.3** |
| 50/s, waits only | 1.7 to 2.1, 2.9 to 3.1 | 1.9 to 2.4, 2.8 to 3.4 |
| 20,000 readers of a price, waits only | 357, 2,167 | 32, 69 |

**A host with processors to spare pays in waits.** The run in three sites did not fix the leader's site, so its 13 ms are uncertain. The 4 ms more with clients on the leader are not explained: the beat accounts for 1, and jobs of 16 left the wait as it was, at 166 µs.
At 50 writes a second the seven nodes used 0.15 to 0.19 cores, against 0.12 to 0.14.

## What failed

- **A beat at any load.** I guessed that a wait of 1 ms would never be felt. At 1,000 writes a second it took the p99 from 3.3 to 4.7 ms. With 10,000 a second over 100,000 namespaces it was 37 ms against 18. Neither saved processor time, so the beat now needs a busy node. Those two loads were not timed again.
- **Keeping keys decompressed** (the commit "Try keeping busy keys decompressed"). Both verifiers merge the terms of a repeated key already. A cache gains 5 to 8% more, which is not worth a batch equation of our own.

| Without IFMA, 200,000 keys with a Zipf skew: µs a signature in batches of | 1 | 2 | 4 | 16 | 64 | 256 | 2,048 |
|---|---|---|---|---|---|---|---|
| As it is | 44.4 | 37.3 | 29.4 | 23.6 | 21.5 | 18.1 | 14.3 |
| With cached keys | 51.3 | 35.6 | 27.8 | 22.0 | 20.0 | 16.7 | 13.6 |

That table did show that batches pay from two signatures, where the least had been eight.

## Two threads before many

A leader went wide at 10,000 bids a second on a busy host, and then took 156 µs a bid where its followers took 80 to 88. Each message passed from the socket thread to a helper, to the standby and to a helper again.

- **A node now splits first.** The standby takes the turns, and the connections stay on the socket thread. It goes wide only if that thread still falls behind.
- **A socket thread that has lately worked for under 45% of the time checks up to 256 signatures itself,** and a job holds about a millisecond of them: 224 with IFMA, and 96 with AVX2.
- **A member in its leader's site forwards and reads at half the pace.** A gateway sends just after its receipts, so a second wait of 2 ms gathered nothing and made bids miss a batch.

One build with switches ran `auction.toml` for 5 s, beside 10,000 namespaces, on 32 cores without IFMA. Each figure is one run.

| | Readers' median | p99 | Nodes' cores |
|---|---|---|---|
| None of these | 15.4, 17.0 | 22.2, 27.0 | 15.4, 15.8 |
| Splitting | 15.1, 15.8 | 22.1, 23.6 | 15.4, 15.9 |
| Splitting, and half the pace | 13.4 | 19.9 | 15.0 |
| Splitting, and a quarter of the pace | 14.3 | 21.5 | 16.0 |
| Splitting, and jobs of 200 | 15.7 | 22.8 | 15.3 |
| Those, and checks in place | 15.2 | 22.6 | 14.2 |
| Those, and half the pace | 15.0 | 22.0 | 14.9 |
| Those, with a beat of 3 ms | 14.3 | 21.4 | 16.4 |
| Those, with a beat of 5 ms | 16.5 | 29.6 | 14.9 |
| Splitting, and an allocator that never gives memory back | 15.1 | 22.1 | 15.5 |

Runs of one setting differ by as much as most settings do, so **no change's own gain is shown**. The three that were kept took turns with the build before them: a p99 of 22.5, 21.9 and 21.4 against 35.5, 23.6 and 22.9, on 15.3 to 15.8 cores against 15.3 to 17.1.

I had expected a few large costs, and found none. At 10,000 bids a second a follower pays about 2 ms for each batch and a gateway 0.2 ms for each beat, and beside the signatures only the kernel's wake-ups have more than 6% of either. What is left is to wake less often, which is a longer beat.

## The roofline

Without IFMA, five members' signatures take 108 µs a bid in jobs of 64, and hashing and judging about 20. The members use 250. A gateway must receive and send once for each bid, which is 10 to 15 µs with its hashing, and uses 90.
The members are now two thirds of the cost, and the next thing to profile.

## A thousand gateways

Gateways with 33 bids a second still bundle nothing, but the tick gathers them at the members: with 300 such gateways each member fell from 147 µs a bid to 70. All other nodes together fell only from 572 to 461.
Gathering for neighbours would add two hops to save part of the members' share, so it is not built. Steering clients would save the gateways' share, down to the 90 µs above. It needs a hint in every client, and is not built either.

## Where Tidewell's seconds go

`tidewell.toml` sends its bids through 50 gateways, so bundling is not its trouble. In one run of 10 s, with 1,200 nodes but only 20,000 namespaces, a bid still took 13 s at the median and 18 at the p99. That build lacked the later cure of the collapse past the peak.

- Bids were seconds behind from the start, before any operator was lost, while the other writes took 11 ms.
- The nodes used 23 cores. Of those, 18 went to the 1,118 nodes that had few or no clients, and the network wrote to sockets 128,000 times a second.
- Pings would account for most of that, though they were not counted in that run. After each lone write, four followers ping their leader every 75 ms for 2 s. That is 200 messages, or up to 100,000 a second at 500 such writes.

Doubling that wait after each answer took the pings from 100 to 16 in the simulator. It is not kept yet, because it changes the random draws of four traps, each of which fails on two or three seeds in eight with or without it:
`a_vouch_ends_with_the_rejoin`, `a_vouch_yields_to_a_later_start`, `so_it_does_while_delays_vary` and `a_gateway_checks_a_herd_only_as_fast_as_the_leader_takes_it`.
In the first one's trace, the leader goes on sending into the connection that it had dialled before the member lost power. A real node ends the whole link once the peer starts afresh, and the simulator's `accept` ends only the half that it replaces.

## The slowdown since 0.4.0

Its cause was not found. [The second intake](shape-of-core.md) is unlikely, since only a leader that also has clients uses both. In one pair of runs on a busy host the two builds cost the same, 748 and 749 µs a bid.
