# The auction at full size, on separate machines

## The questions

One host cannot show links that are full of packets, a member with eight cores, or readers that trail their writers. So these need 15 machines in three sites:

1. With the pings, the pacing and the trace in place, which stage is full when the rate doubles to 80,000 a second among 1,200 gateways?
2. How much of the tail is the spike's, and how much the lost operator's?
3. What does each later change gain there, in turn with `09b51ef6`?

The machines are virtual, with 8 cores each, and the sites are 20, 28 and 35 ms apart. [`peers/trial.py`](trials-across-machines.md) drives them, with 20 full readers and bids of 64 bytes. Every run below kept every promise.
Each set of machines was fresh, and differed in its processors and in what other tenants took, so compare only within a table. Waits are in ms, as median / p99.

## Which stage is full

These ran with [quiet committees](quiet-committees.md), the shorter beat and the trace, on machines without IFMA. Each is one run.

| Nodes, and those with clients | Load | Writers | Readers | Cores lost to tenants |
|---|---|---|---|--:|
| 75, all | With the spike | 62 / 99 | 62 / 112 | 3.7 |
| 1,200, all | 40,000 a second | 195 / 602 | 219 / 3,175 | 9.4 |
| 1,200, all | With the spike | 183 / 2,933 | 810 / 7,588 | 7.9 |
| 1,200, all | With the spike, 3 readers and no quiet namespaces | 160 / 1,277 | 180 / 3,647 | 6.4 |
| **1,200, of which 75** | With the spike, and an operator lost after it | **69 / 346** | **71 / 367** | 6.9 |

The last row settled the design. The same nodes and namespaces had a p99 of 86 in their calm seconds once a member had 15 gateways and not 300. So the limit was the number of a member's senders, and not the size of the network.
In that run the spike cost 420 ms for two seconds, and the lost operator 160 to 380.

| What the trace and the kernel showed | What came of it |
|---|---|
| A member with 300 gateways handled about four packets a bid, and half of those that it sent were bare acknowledgements. Its messages waited 131 to 262 ms for its own socket thread | [Hubs](hubs.md) |
| Pages waited 1 to 2 s for the readers' window, even with three readers. Round trips had grown from waits for a processor, which the window took for a full link | [Readers are paced by their own acknowledgements](one-way-to-read.md) |
| Gateways held writes for 1 to 4 s while the leader's checkers were half idle | [Credit](credit.md) shrinks only while the leader is full |
| The lead moved in mid-auction in two of five runs, at a cost of 250 to 360 ms, and once for no gain | [It moves only for a fifth of the path](leader-placement.md) |
| One founding of five failed. In two foundings, one machine's 80 nodes dialled 98,000 times | Silence no longer adds dials |
| Idle nodes sent 9,000 packets a second on each machine, in bursts that came together | Their chores are fewer, and staggered |

## The machines are not half idle

A member's machine never passed about 5.8 busy cores of 8, which had been read as room to spare. But each of its processors was a third idle while threads queued: the leader's socket thread ran for 28 to 35% of the time, and waited to run for 48 to 50%.
These guests' kernel is set to pack woken threads onto processors that are already busy, which is the likely cause. That setting was left as it is. So a machine is full at 70%, and every wake-up on it delays its member, whichever node makes it.

| A leader's machine at 40,000 bids a second, with hubs | Cores | Wake-ups a second |
|---|--:|--:|
| The leader | 1.5 | 4,800 |
| The 79 other nodes, with 2,700 bids a second | 1.8 | 17,000 |
| The tunnel to the other machines | 1.3 | 28,000 |
| The load generator | 0.5 | 10,000 |

The floor for the other nodes is two wake-ups a bid, one for the request and one for the receipt. They took 5.6.

## What was tried on the way

All have 1,200 gateways and the spike, on machines with IFMA. Each is one run. An operator is lost unless the row says otherwise.

| Machines | Change | Writers | Readers | Cores lost to tenants |
|---|---|---|---|--:|
| Second set | The new credit, readers' pace and failover | 405 / 5,209 | 3,575 / 13,475 | 26 |
| | And a member paces its gateways to 8,000 bundles a second | 173 / 748 | 206 / 4,812 | 26 |
| Third set | Hubs in place of that pace | 128 / 1,974 | 136 / 2,710 | 15 |
| | Hubs, and a pace of 4,000 bundles | 187 / 2,359 | 247 / 4,535 | 19 |
| Fourth set | Hubs, with no fault | 74 / 173 | 75 / 180 | 11 |
| | Hubs, with 4 million namespaces | 81 / 810 | 81 / 4,625 | 16 |
| | Hubs | 99 / 968 | 101 / 2,406 | 16 |

- **One starved machine sets the p99.** Each has a fifteenth of the bids. In the run with 4 million namespaces one was left 0.9 of a core in the spike, and its readers' p99 was 5,751, against 339 to 1,496 on the others.
- **Herds.** A follower that was 80 ms late lost all its 400 gateways at once, got them all back two seconds later with their readers' catch-up, and was late again.
- **Readers' bytes fill the members' machines.** A follower sent 40 to 190 MB/s, while the ten machines without a member had room.
- **Two members shared a machine** in three of the five runs with hubs, and all three were among the bad ones. A founding now avoids that where it costs no evenness.

## A cold start

On a fifth set, whose tenants took 23 to 28 cores, two runs had a writers' p99 of 12 and 19 s, and `09b51ef6` had 8.9. The metrics of each second showed that the wait was all from the first four seconds of the warm-up, in which almost nothing was saved.
Each of 1,200 gateways dialled its nearest member. The first answers said that the committee was quiet, so each dialled the leader too, and after 250 ms without an answer all the other members. The leader's socket thread, with a fifth of a core, lost its followers and stepped down.
Handshakes were a small part of its profile, so I did not move them to other threads. A new route now keeps to its member for a second, and asks the others one at a time.

On a sixth set, members then had 700 to 1,030 sockets in place of 1,205, and the writers' p99 in the first measured second was 339 and 191 ms. It had been 664 to 22,550 in seven of the nine earlier runs with the spike since the new credit. The machines differed, so that is not the change's own gain.

## In turn with `09b51ef6`

This is `053f243b` on a seventh set, with IFMA. The full size has 4 million namespaces, 500 writes a second to them, and the largest operator lost in the spike. Both builds had the same generator.

| | Build | Readers' p99 | Their median | Writers' p99 | Cores lost to tenants |
|---|---|---|---|---|---|
| 1,200 nodes | `09b51ef6` | 8,214, 3,870, 4,535 | 1,007, 103, 147 | 2,137, 1,328, 1,438 | 10, 7, 5 |
| | `053f243b` | 1,526, 3,720, 6,873 | 103, 83, 173 | 578, 1,090, 2,553 | 11, 9, 7 |
| 75 nodes, no fault | `09b51ef6` | 123, 103, 78 | 56, 55, 50 | 121, 94, 77 | 6, 5, 5 |
| | `053f243b` | 97, 88, 86 | 53, 56, 53 | 90, 83, 81 | 9, 7, 6 |

**The ranges overlap, so no gain in the main figure is shown.** All machines together took 54 to 55 cores at full size in place of 65 to 67. On 75 nodes the nodes took 14 in place of 11.5.
On one host without IFMA, `auction.toml` for 10 s had a readers' p99 of 25.3, 24.9 and 23.8 against 33.4, 32.4 and 33.9, on as many cores, and namespaces were created at 67,000 to 70,000 a second against 40,000 to 46,000.

## What was left at `053f243b`

[Where the time goes](where-the-time-goes.md) has what came of these.

- **The spike is more than the members' machines carry.** Before it the readers' p99 is mostly 115 to 260 in each second, and the seconds begin with it, before the operator is lost. The worst site is one whose follower's machine is at 5.5 cores or more, with checks of 524 at the p99.
  The follower is 1.3 of those cores. The rest is the machine's other 79 nodes, the tunnel and the load, so the largest lever is what a gateway pays for one bid.
- **Readers trail writers by 2.6 to 3.4 times,** and take up to ten seconds to catch up. In two of the three runs pages waited at most 524 at their members, so the rest is in relays, moves between members and fills, which the trace does not time.
- **With the clients on 75 of the 1,200 nodes, the p99 was 367** before hubs, the new credit or the readers' new pace. Steering clients to a few gateways of their site is not built, and would save the leaves' wake-ups, which hubs do not.

## Wrong guesses

- **Lost packets.** A machine had 312,000 TCP time-outs after two trials, which looked like the cause of the seconds. Nearly all came from the founding. Under the load, all machines together sent 10 to 140 segments a second again.
- **A late follower's checks.** It had one job out for each worker, so a worker idled while its result waited for the core. It now has two, and splits a large batch. On 75 nodes with 3 s of 120,000 a second, writers' p99 was 198 and 465 before, and 1,824 and 295 after, in turn.
  The tenants' share of the members' machines decided those runs, so **no gain is shown**. It is kept because it removes a limit that the arithmetic shows: four jobs of 320 signatures that each take 12 ms with their waits carry 106,000 a second.
- **The closing time's round trip** can be [overlapped only at the other sites' cost](closing-time.md#why-the-leaders-own-site-still-pays).
