# Seeing the whole network from one node

A node knows its own seats and nobody else's. The console has to show 1,200 nodes, and matters most when committees are down, so it cannot rest on any log.

| Way | Why not, or why |
|---|---|
| Nodes post their health to the roster | Shows nothing once the roster's committee stalls, and grows a log for ever |
| The browser calls every node | Fails through a tunnel to one node, on mixed `http` and `https`, and wherever `clients.origins` is set. Each viewer costs 1,200 calls, and the page could not be confined to its own origin |
| Ask over the peer links | Links stay open, so one look would leave a node with 1,199 of them. It also puts the console's traffic through the state machine |
| **The serving node calls `/v1/seats` on the others** | Chosen. It is the call that `keelway status` makes, so one function judges quorums for both. All viewers share one sweep |

Only the last was built. Its price is that a node makes HTTP calls to URLs that admitted operators wrote, and that a node with an unreachable URL looks absent.

Measured with 300 real nodes, 17 of them killed, in a debug build on a host with a load near 100, one run each:

| Serving node | Memory | CPU | First overview |
|---|---|---|---|
| Nobody looking | 23 MiB | 0.6% of a core | |
| 64 calls at once, the HTTP library's default buffers | 157 MiB | 7% | 0.26 s |
| 24 at once, 16 KiB buffers | 60 MiB | 6% | 0.15 s |

The wrong guess was that blocking calls are nearly free since their threads mostly sleep. They cost about 2 MiB each. The overview was 74 KB, and later requests for it
took 1 to 3 ms. 1,200 nodes were not run: the calls stay at about 128 a second, and the overview should be about four times as large.

## Hottest namespaces

A counter for each namespace would grow with use, and a time stamp for each write would cost every write. Leaders instead keep 32 Space-Saving slots, touched once for each section of a
certified batch. With one write in 21 going to a namespace and the rest to 200,000 others, the unit test finds it first, with at least 99% of its writes counted. The hook's cost was not timed.

What is timed is the batch, so the plot's p99 leaves out the queue. In one run the console showed 16 to 29 ms in a second early on, and the writers' p99 over the whole run was 46 ms.
The plot is labelled for what it measures.

Anybody who has a namespace's ID can ask for its size and members. Listing the IDs of hot private namespaces would hand that to everybody, so leaders give out eight digits.

## What screenshots changed

- A fixed two-minute axis squeezed the first 15 s into an unreadable corner. It now grows from 30 s.
- Members in Raft's order were hard to compare between rows, and are now sorted.
- At 300 nodes only 14 of 70 operators are in sight, so those who lack a node now come first.

Members who all answer can still have no leader. With the three members of a committee cut off from each other, the overview said "no leader" and named all three,
where a count of who answers would have called it healthy. That was a run with the benchmark's partitions, and no test repeats it.
