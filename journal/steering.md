# Clients move to a few gateways

> Since 0.7.0 a hub that pauses [gives no advice to leave](mechanisms-on-trial.md).

## The problem

With 1,200 gateways on 15 machines, each has 33 bids a second. [Hubs on the links](hubs.md) spared the members' packets, but every bid still woke a cold gateway at least twice, for 260 to 600 µs in all.
That took 1.8 cores of each machine, which is [full at 5.6](full-size.md#the-machines-are-not-half-idle), and readers' p99 was 1.5 to 7 s. The same nodes with the clients on only 75 of them gave 367 ms.

The roofline is one read and one write for each bid, on a thread that is awake anyway. A hub with 2,700 bids a second takes 64 µs for each. No change inside a gateway comes near that while it sleeps between bids. Only fewer gateways do.

## The design

While a committee is busy, a gateway names hubs to its writers, and they move there (`core/edge/steering.rs`, `protocol/visits.rs`, and `visits.ts` in TypeScript).

| Question | Chosen | Not chosen |
|---|---|---|
| Who picks the hubs | Each gateway, from the roster alone. Neighbours rank it alike, so they agree with no message, and the simulator runs it | The member's plan for its links. It rests on who sends, so it would dissolve as soon as steering worked, and flap |
| Who finds a dead hub | The client. A hint names two spares, so all go on to the same next one | Gateways that watch hubs would need a link and pings each |
| Where | On the gateway's host if four nodes share it, else in its site, and never on a member. Members' operators come first, and take turns | Another site would add a round trip, and could break an owner's choice of sites |
| How many | One for each 6,000 receipts a second that the neighbours are guessed to have | First come, first served overshoots: all clients arrive before the hub has counted any |
| Who is asked | A client that has sent three writes offers, once, and the gateway answers when it has something. So released clients are never sent a hint | Asking now and then would cost 200,000 browsers more requests than their bids |
| The move | The hub is dialled beside the open connection. Writes under way end where they are, and the old node feeds each follow until the new one has caught up | The version in `786e8e4e` waited for a client with nothing open, so it never moved one that follows |
| Ordered writers | The move waits up to 4 s for a moment with none of their writes under way. One that never pauses stays, and bundles well anyway | Draining a writer first would hold a bid for a round trip |
| The way back | The connection home stays open, at one ping in 20 s | A dial after the hub's death, in a crowd of dials |
| Flapping | A client stays at its hub until that fails or sends it away, and tries each hub once. With none left it rests for 15 to 30 s | Returning to a better hub that has come back |
| A full hub | It takes visitors for half of its connections and up to 12,000 receipts a second. Above 24,000 it sheds the busiest, down to 18,000 and at most an eighth of a crowd twice a second. One with 1,500 of its own goes home, and the others to the next hub. It turns all out while its memory is short | The newest first, [as it was](#what-the-tests-of-shedding-showed) |
| A hub that keeps pausing | After 2 s of that, it names hubs on other hosts of its site. A client takes such advice at most once in 15 to 30 s, and stays if it may use none of them | Sending its visitors home, or to the spares on its own host. Those mostly pause alike, and 80 cold gateways cost far more than one hub |
| Readers that do not write | They stay. The auction has one or two on a machine, whose gateways are awake anyway | |

A hub sends its visitors home after 30 s with no busy committee.

## Where a hint may send a client

A gateway reads what it carries, so a hub is a new party unless its operator sees the same data anyway. The client takes two kinds:

- **One of its user's own URLs,** in the form that the user gave, key and all.
- **An insider,** if `discover` is on: a node in the same site whose operator runs the gateway or a member. Such a client already fails over to any member that its node names, so it had accepted those operators.

Any node of the roster was not chosen. A stranger could grind a key that ranks first on a site, and read its private bids. A user who wants every node can list them.

That a hub is an insider is only the gateway's word, as members' URLs are. A gateway that lies gains nothing by it, since it could pass on whatever it reads.
The hint carries no key for TLS. The hub must show an authority's certificate or the key that the roster lists at its address, like any named member, and must greet with the hinted key. A client with only TLS URLs takes no other.
So a browser moves only to a hub that has a certificate and allows its origin, and otherwise passes it over.

The whole connection moves, so a hub also sees the client's other namespaces, of which its operator may be no member. That is also so after a failover. A user for whom it matters sets `stay`, and `--node` on the command line means the same.

## What it gains

On 15 machines of 8 cores in three sites: 1,200 nodes, 4 million namespaces, the spike, and the largest operator lost in it. Each figure is one run's p99 in ms. The machines differed between rows, and other tenants took 10 to 29 of their 120 cores.

| | Readers | Writers |
|---|---|---|
| Before, on another set of machines | 1,526, 3,720, 6,873 | 578, 1,090, 2,553 |
| Before, with 20 to 29 cores taken | 11,276 | 3,238 |
| **Steering alone** | **228, 1,134, 1,718, 894** | **147, 763, 389, 145** |
| With the other changes of that day | 211, 183, 247 | 145, 99, 99 |

Of a machine's 80 clients, 76 to 79 were at one hub, and a hub that was killed showed no cost. With those other changes and clients that stay, one run gave 413 and 252. With 75 nodes, whose five gateways on a machine become one, the nodes took 9 cores in place of 14.

On one crowded host, whose waits say nothing, `many-gateways.toml` for 8 s took the nodes 4.6 and 4.7 cores, against 6.3 and 7.5 with `--stay`. The busiest member got 3,100 messages a second in place of 5,800 and 6,800.

## What the tests of shedding showed

- **A client that was sent on waited 2 s at home,** until its old connection timed out, before it dialled the next hub. That connection now closes as soon as it owes nothing.
- **A hub shed its newest visitors, whatever their load.** By reading, one old visitor that flooded it outlasted all the others, and those that were still leaving counted toward the next shedding.

## A hub that pauses

A hub with visitors keeps a timer 10 ms ahead, which each turn puts off, and so measures its own [jitter](unsteady-members.md). It is unsteady from 10 ms on.
In the simulator, a hub that stands still for 70 ms of every 250 loses all its clients within 5 s, and one such pause moves nobody. Where all gateways pause, the clients move once in 14 s.

**It has not run between machines.** The trial's clients run on their gateways' machine, and may use only its nodes, so they stay. Leaving would hardly help them: it spares two wake-ups, but each bid and receipt then crosses the starved machine's link alone, in about 10,000 more packets a second.
Forwarding takes those machines 0.6 cores for 5,000. The advice is for clients that are elsewhere, as browsers are.

## How soon the clients settle

These are the simulator's times, in one site.

| After | They are at a hub |
|---|---|
| The first bid | In 0.6 to 0.8 s: one count of 500 ms, and dials that are spread over 200 |
| Their hub freezes | Home in 0.35 to 0.4 s, and at the next hub in 0.6 |
| Their hub sends them on | In 0.1 to 0.2 s |

A client with over 256 open writes does not move, so in an opening that stalls for seconds the busiest move only once it has drained.

That is not what took seven seconds at 120,000 bids a second from a cold start. There the first leader's queue, checks and links had waits of 0.3 to 1 s, and the lead moved. **The writers were level in the third second, and only the readers stayed behind.**
Their streams had gaps of up to 3 s, which they read as 1,803 fills, gaining about 0.4 s in each second. A client keeps 6 MiB of live pages behind a gap, which is a quarter of a second at that rate. So by reading, it got most entries twice, and each gap made the next.

## Wrong guesses

- **"A gateway's neighbours are as busy as it is."** Bidders are skewed, so the few gateways that have the busiest wanted up to six hubs on a host that needs one. Two or three nodes of each machine then kept a client or two, which tripled a member's senders.
  The numbers in a gateway's receipts show how fast the whole log grows, so a neighbour is now taken to have at most twice its even share of that.
- **"The old node's last pages are harmless."** Once a follow had moved, they showed it entries that it had no grant for there, and it asked the hub for three fills that the hub's own stream was about to bring. They are now passed over.

## What a client that stays costs

On one host with 80 nodes and 2,700 bids a second, the median gateway had about 21 bids a second. It woke 74 times a second and ran for 12.7 ms, against 16 times and 2.1 ms once its client had moved. That is 2.8 wake-ups and 500 µs for a bid, where the floor is two.
A trace of its system calls shows what the rest are: timers for a ping or a check for stalls that is no longer needed. They are the cheaper wake-ups, by an estimate a sixth of the time. [The patch that removes them](hubs-early-timers.patch) shifts the simulator's schedules, and was left out again.

The hubs on the links are kept, since released clients, HTTP, and clients with one URL and no insider near them still stay. Their receipts were not merged at the member: they share packets already, and to share a certificate as well, a hub would have to read them.

A client costs its machine 140 µs for a bid at this rate, of which signing is about a fifth and switches between threads a sixth. That is now more than its hub takes.
