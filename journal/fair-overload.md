# An overload that delays all bidders alike

## The problem

`peers/trial.py --steps 6:40000,8:120000,8:200000,8:320000,20:40000` ran on 1,200 nodes in three sites. At 200,000 bids a second the median wait for a receipt was 0.2 to 0.4 s, while the p99 rose to 28 s, and 16,061 bids were never answered.
The aim is that each second's p99 is within three times its median and half a second. 38 of 50 seconds missed it.

[Credit](credit.md) and the [backlog's turns](staying-level.md) were both max-min fair. That protects a light sender perfectly, and so the heavy ones bear the whole deficit: hubs among the gateways, and hot bidders among the connections.

## The design

| Part | Rule |
|---|---|
| Claims | A gateway that has held writes for 100 ms tells its member their bytes, checked or not, and how long its answers take |
| Shares | Every 100 ms the leader finds the one wait at which all gateways' windows fill the namespace's part of the pool. A gateway's window is its backlog times its answer time over that wait. So each drains in the same time, however heavy or far it is |
| Floods | Half of the part is split evenly, as before. Other namespaces keep the ordinary credit. A gateway counts for at most four times what it has used, so a false claim takes little |
| Connections | Three turns of four go to the oldest write, and the fourth goes round |
| The pool | It counts the claimed answer times, holds 32 MiB, and is first cut after 200 ms of a long queue at the leader |
| Refusals | A full member's "busy" frees no credit. The gateway keeps the write, and has no more out than it still has |
| Brakes | 250 ms after the last refusal a client lets out 2 writes, and twice as many every 100 ms |

Claims and shares are four new messages, and wait for version 13. Until then gateways get equal credit. All the rest works beside 0.6.0.

| Not built | Why not |
|---|---|
| The leader names an age, and gateways send what is older | It needs no bytes or distances. But a herd has one age, and whenever the age falls every gateway sends a whole credit at once |
| Shares from the leader's own counts, with no claims | It sees what a gateway sends, and not what waits there |
| The share in each manifest's throttle | That changes a message of 0.6.0, and costs bytes in every batch |
| Oldest first, with no even part | One flood would delay every bidder by its whole length |

## What each change gained

Simulated runs offer about 1.6 times a committee's 850 writes a second for 5 s (`traps/even_waits.rs`). Waits are the first second's median and p99 in ms, with the one change off and on.

| Change | Scene | Without | With |
|---|---|---|---|
| Shares | A hub and eight light gateways | 110, 4,470 | 340, 780 |
| Shares | One of four gateways is 150 ms further away | 240, 5,530 | 320, 1,040 |
| Oldest first | A heavy connection and eight light ones | 230, 4,640 | 380, 780 |
| Answer times in the pool | One gateway, 150 ms away: writes saved a second | 372 | 819 |
| The early cut | The pool's model, with 1,200 senders at 2.7 times the capacity: the leader's longest wait after 5 s | 3,630 | 320 |
| No floor of 24 KiB for a crowd | The same | 2,160 | 320 |
| Refusals free no credit | 400 bids through a follower with room for 8: refusals, and clients' requests | 624, 1,114 | 86, 403 |
| Brakes ease by the clock | A backlog of 5,000 with no answer for 2 s after refusals have ended | 4 in each 100 ms | All leave |

These ran once each on the 15 machines, and the last also had other changes of this release. Other tenants took 16 to 19 cores in the overload's runs.

| Build | Uneven seconds of receipts | Longest wait in s | Never answered | Saved a second at most |
|---|--:|--:|--:|--:|
| Before | 38 of 50 | 30 | 16,061 | Under 200,000 |
| Shares, oldest first, 32 MiB and 48 batches | 24 of 50 | 30 | 142,455 | 200,000, and 120,000 once it was offered more |
| And answer times, the early cut and the brakes | **0 of 55** | 8.7 | 0 | About 215,000 |

In the second run each cut went too deep, since the pool took an answer's time for twice a batch's flight. The simulator shows that cause, and it was not traced on the machines.
Waits then reached 17 s, where hubs' rooms were full. A write also counted as doomed from half of its client's 30 s on, so one time-out sent all older writes to the back. It now does only in its last 2 s.

**The spike.** The main job's spike doubles the rate to 80,000. With 16 batches of 1,820 bids in flight, spread over four thirds of a flight, a leader took at most 21,800 bids in a flight, so a slow flight capped the rate just when a backlog had formed.
Full batches may now be 48. With that, the larger pool and shares, the spike's first second had a p99 of 107 ms in one run, where five runs without had 215 to 750. The three were not told apart.

**A cold opening beside 5,000 quiet writes a second** collapsed for 30 s, with 50,000 to 134,000 refusals a second. Each freed its credit, so whole backlogs cycled through the starved members. Once refusals freed none, two runs had no refusal and a p99 of 3,303 and 567 ms, where it had been 21 to 32 s. Those runs also had changes to steering and routes.

## What failed

- **The larger pool, without the early cut,** made a starved leader worse. Its first cut waited for a round of two flights and the queue, which grew meanwhile, until writes were shed and the leader was deposed.
- **Shares that followed the pool at once.** The pool grows with what batches take, and ordinary credit is slowed by riding on receipts. A new leader's shares grew twentyfold before its first answer. They now double once in a flight at most.
- **Echoes that count only once they are back.** A queue of 3 s was seen 3 s late, and a follower behind a stalled link kept its last quick echo. One that is out for 500 ms now counts.
- **The early cut for a queue on a link.** Readers had caused that queue, and the writers were cut before the readers gave way.
- **A cramp that doubles in each round trip** had as many refusals as receipts: 416 for 400 bids.
- **Cramping for a refusal over the leader's budget** held up a key's duplicates behind another's late bids. That answer now has a hint of its own.
- I had guessed that clients' scans of their open writes lowered the rate. They took 6% of the processor time in a profile of a large backlog, and were left.

## Costs

- A node's two intakes may hold 64 MiB each, and a namespace's queue 32 MiB, which is twice as much as before.
- Beside a flood in its own namespace, a connection is sure of a quarter of an even share of its gateway, and a gateway of half of an even share. Both had a whole one.
- Beside a flood of 3.5 times the capacity, a bidder at the flood's gateway had a p99 of 620 ms, one at another 240, and a busy neighbour 40. A false claim lengthened a backlog by 18%.

## What is left

- 320,000 a second are not held. Members used 1.2 to 2.0 cores, and one sent 213 MB/s. What holds the rate at 215,000 was not traced.
- **An overload of the links themselves may be worse than in 0.6.0.** The bug's script fills uplinks of 40 Mbit/s under reno. On a host with a load of 130 to 230, bids timed out in 4 of 14 runs, and in none of 5 on 0.6.0. The logs of three runs showed handovers of 3 to 8 s, and clients sending their bids several times.
  With the old pool and 16 batches, two runs saved every bid, so the larger pool is the suspect. The early cut for a link's queue while gateways claim did not help: bids timed out in two of three runs.
- Readers are not even: in the last run one site's fell 25 s behind.
- A backlog that its gateway has no room for waits in the clients, where no claim counts it. That starts at about 350,000 bids in a gateway, or 58,000 on a connection.
- A bid under a closing time waits for clock readings, which queue behind the batches on a full link.
