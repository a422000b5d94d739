# Quiet namespaces share a committee

## The problem
Each namespace needs a small committee that agrees on its order. Read plainly, that is one Raft group for each of 4 million namespaces, or about 17,000 replicas
on each of 1,200 nodes. The other reading lets namespaces with the same members share a group, while each keeps its own numbers, tree and policy.
Both are built, from one mechanism: `--own-committees` carves out every namespace as it is created. So they can be compared on the same code.

## Measured
`cargo run --release -p keelway-devnet --example sharing -- BINARY FOLDER N shared|own`. Three nodes, each holding every namespace. One client, with 4,096 requests in flight,
creates each namespace and writes to it once. After 8 s of rest, memory and processor time are taken over 20 s. Then the node that leads is killed, and 1,000 of the namespaces are written to at once.

The host had 32 cores and a load average of 80 to 110 from other work, so times are upper bounds and good only for comparison. Ranges are of three runs, and 100,000 own committees ran once.
An empty node is 19 MiB.

| Namespaces | Committees | MiB a node | Idle, % of a core | Created and written a second | All carved out after | Longest wait when the leader is killed |
|---|---|---|---|---|---|---|
| 1,000 | shared | 27 | 0.05–0.07 | 4,000–5,000 | | 37–135 ms |
| 1,000 | own | 46–48 | 0.05–0.08 | 1,100–1,300 | 1.3–1.5 s | 0.3–2 s |
| 10,000 | shared | 55–56 | 0.13–0.17 | 3,500–6,400 | | 61–124 ms |
| 10,000 | own | 125–127 | 0.27–0.33 | 2,700–5,300 | 7–12 s | 1–7 s |
| 100,000 | shared | 109–113 | 0.45–0.58 | 12,400–15,400 | | 81–112 ms |
| 100,000 | own | 673 | 0.48 | 6,700 | 143 s | **not over after 120 s** |

- **Idle time is no argument.** Raft here has no heartbeats, and liveness is one exchange for each pair of nodes, so 100,000 idle groups cost no more than one.
- **Memory is a modest one:** 6 to 7 KiB more for each replica at the larger sizes, or about 110 MiB on a node with 17,000.
- **Failover decides it.** A shared committee holds one election however many namespaces it has. With their own, the wait grows with the number that the dead node led.
  At 100,000 (90,000 led by the dead node) the survivors' link overflowed 63 times, and over 10,000 elections were won and lost again.
  Pacing turned that collapse into a queue: a node now starts 128 elections every 40 ms, in the order of prefixes, and at once for a committee that a gateway asks about.
  The same run then gave a longest wait of 1 s (once, at a load average over 40, with 658 MiB a node and all carved out after 62 s). The table is from before that.

In a real network a node leads a fifth of its seats, and shares them with many peers and not two. So the 1,000 and 10,000 rows bracket the 3,300 that a node would lead among 4 million namespaces.

## What failed on the way
At first every carve-out began in the batch that created its namespace. The parent does work for each unfinished birth on each of its turns, so with thousands in flight it made
825 a second at 10,000, and at 20,000 writes passed their 30 s deadlines (both in an unoptimised build). Now 128 births run at once, and the parent orders the rest until their turn.
That is why creation is quick in the "own" rows while carving out goes on at 700 to 1,400 a second.

## The choice
Share by default, with 4 to 8 committees a node. A namespace gets its own when its policy asks or when it crowds its neighbours, which moves no data.
Sharing costs this: a committee's namespaces stall together when it loses its quorum, and move together. `--own-committees` remains for networks of up to a few thousand namespaces a node.
