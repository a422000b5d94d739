# Keeping a large network from dialling itself to death

## The problem

With 1,200 nodes, a founding on starved hosts ended in "no leader", and the loss of 77 nodes with no seat in the auction cost it seconds. The nodes were patched to log each second's messages by kind, and those were summed beside the kernel's counts of dials, packets and context switches.

Five rules answered silence by asking more nodes. Each new node costs a TLS handshake and a link that stays, so on a slow host each rule made the silence that it answered.

| Rule | What it did | Now |
|---|---|---|
| A start that lacks 16 answers after 2 s [asks everybody](bugs/start-gives-up-before-informed-node.md) | On a host that was also compiling, one node asked over 1,100 peers within 4 s. The links took 116 GB, and the founding had not ended after 200 s | Each turn asks four times as many as the last, and lasts 64 times the node's own recent stall, up to 20 s |
| A node whose colleague is silent asks after 64 of that operator's nodes and 16 others, since a repair's fairness may turn on them | A large operator sits with nearly every node. With the first rule mended, nodes still asked 77 to 98 peers in one second, and the founding failed | Only if fewer than 14 other operators are left. A move that gives each operator one seat is always fair |
| A gateway that has asked a committee four times in vain asks 8 nodes at random, each time | All nodes read the new roster at once, and stalled. They sent up to 27,000 such questions a second | All its routes take the nodes in one order, which begins with those that it has links to, and move on every fourth time. Reads of the roster are spread over 2 ms for each node |
| A gateway asks all members of a committee that has stalled for 250 ms, or whose member has died | It has links to one or two of them, and uses hundreds of committees. Questions rose from 1,500 to 250,000 a second within a quarter of a minute, with 10,000 dials a second, and stayed there | For a quiet committee whose member has died, it asks the best member, and one more each time. It asks after two stalled quiet committees every 125 ms, and asks all their members only if no others have stalled |
| A later round of news asks two more peers for each that was silent | It began with the peers that had not started yet | Not if 16 have answered, or while the node is run late |

`sim/tests/traps/dials.rs` counts the questions.

Three things are slower for it. A node that is cut off from all of 1,200 starts in 6 s, not 4. A gateway that must find a wholly moved committee with no help from the roster or any former member asks a quarter as many new nodes a second. An entry of the roster takes up to 2.4 s longer to reach a node of such a network.

## What idle nodes say

On 15 machines, packets came in bursts every few seconds that lifted the auction's p99. On one host, the questions of a review went from none to 9,000 a second and back.

- **TCP probed each of 60,000 idle sockets every 12 s.** A link on which anything is sent has its own pulse, so the probes now come after two to three minutes, at random. The kernel's limit on unacknowledged data is gone, since it would end a link at one lost probe.
- **Every follower asked every colleague in each review.** It now leaves out those that either side has asked within 15 s.
- **Nodes that start together review and checkpoint together.** In one run, 1,200 checkpoints at once took the host from 5,600 flushes a second to 200. Each node now has a delay of its own, of up to 10 ms for each node of the network.
- **An answer to a routine question got a receipt.** It gets none now.

Sending the time along with a question would save one more packet. It hid two rules from their traps, so it is not kept. With it, 200 idle nodes took 0.19 cores; without it and with the receipts, 0.32, though sooner after their load. An idle node's cost is its wake-ups: ten a second, of 140 µs each, in a flat profile. Pings that share one timer are the next saving.

## Measured

`keelway dev --nodes 1200 --detach` at `9777ab25` succeeded ten times in a row on 32 cores, in 9 to 18 s, and once on 8 cores, in 23 s. Each network then had 60,000 to 63,000 sockets. From 30 to 50 s after one of those foundings, with no namespaces, the nodes took 1.05 cores in all.

`tidewell.toml --seconds 16` with 100,000 quiet namespaces, on 32 cores without IFMA, one run each, with the counting patch. The first build had all the changes in the first table but the fourth. The second also asked members one at a time and on a budget, and had the first three savings above. Their own gains were not measured, and other changes to credit came between them.

| | First build | Second build |
|---|---|---|
| `Who` questions in each of the three seconds after the kill | 19,000, 20,000, 14,000 | 2,500, 5,500, 1,700 |
| Dials a second, 2 s after it | 6,300 | 4,400 |
| A quiet write's p99 in each second from the kill on, ms | 2,972, 2,118, 1,595, 1,678, 1,689, 1,718 | 1,374, 933, 387, 135, 161, 232; again 1,395, 906, 394, 36, 27, 28 |
| A bid's p99 at a reader, ms | 24,461 | 20,349; again 13,369 |

So the rest of the network now recovers from the kill by itself. **The auction on one host does not meet its aim.** It falls behind in the warm-up, when 10,000 subscribers begin to follow, and does not catch up, with or without a kill. With hubs and the later failover, one more run gave 12,378 ms.

In that run the members' flushes took 36 ms on average, and no member's core was busy for more than 37% of the time. The suspect is the one disk. The 500 quiet writes a second cost 6,200 flushes, or 12 each: every member flushes the batch, then its commit, and then its stored head. The last two could share a flush or ride on a later one, but a backup's promise rests on their coming soon, so that was not tried.

## What did not help

**A higher priority for the nodes that serve a busy committee.** They set their threads to a nice value of -15, which needs a privilege, and does nothing between containers. On a host with IFMA and a build without link-time optimization, Tidewell's readers then had a median of 436 ms and a p99 of 2,195, in one run. The run without it did not end in time. Without IFMA, neither that nor the scheduler's shortest slice ended within 85 s. It is not kept.

**`wake-up.toml` is as it was.** With 200,000 quiet namespaces its bids' p99 was 8.2 s, and 8.8 s with the priority. Questions fell from up to 47,000 a second to 17,000, on different hosts, but the wave's own work fills the host for 7 s. A limit at the gateways that follows their lateness would also throttle `spread.toml`, where nobody gains by it, and was not built.

## Wrong guesses

- I expected the redials of the 77 dead nodes to matter. They are about 1,000 a second, and fail at once. The handshakes with living nodes were the cost.
- I first took the rule of the start for the whole cause of the failed founding. Two more stood behind it.
- Asking one member at a time in every case made a frozen leader's replacement slower. The question is also what makes each follower look after its leader.

Sending the time with each routine question saves a packet, but hides two rules from their traps. It is kept as [a patch](clock-with-questions.patch).
