# Relays carry pages, and nothing else

> Since 0.5.0 [the member lists each relay's leaves](one-way-to-read.md), for private namespaces too.

> Since 0.3.0 the grants, pulses and first copies that come from the leader here come from [the gateway's own member](members-face-gateways.md).

## The problem
A leader cannot send a hot namespace to 1,200 nodes, and should not hear of each of 50,000 readers. But a reader's first head must be current, a private
namespace must stop at a revocation, and no node outside the committee is trusted.

## Granting a crowd
1. **The gateway answers from its latest page.** No query at all, but the head can be older than a receipt that the reader already holds. Not built.
2. **Waiting readers share one query, sent after they came.** One is out at a time. Built. In the simulator 200 readers that come together cost fewer than 10 queries,
   and a script fails if a late reader is given the earlier answer.

## The tree
1. **Relays grant follows too.** Then each must pass on changes of leader, carve-outs and ends of grants, and may lie about all of them. Not built.
2. **The leader grants every node, and only the pages take the tree.** All the logic for failover and privacy stays as it was, for a short entry a node at the leader. Built.

A page is marked as public by the leader, and only such pages are passed on, so a relay needs no view of the policy.

A relay that keeps pages back looks like a quiet namespace. Polling the leader would cost idle traffic, so the leader pushes a pulse: a head that is half a
second old, and only after the namespace has grown. My first sketch sent the newest head, which would overtake the relays' pages and send every reader to the leader for them.
Pulses also end any loop that stale advice could make.

A gateway checks relayed pages itself, on its one thread. Otherwise its clients would find the forgery and blame the gateway.

## Measured
500 readers of 10 entries a second on 60 nodes, one run each, dev profile, on a host at a load of 130 to 140:

| Nodes with readers | Receipt p50 | Reader p50 | Reader p99 |
|---|---|---|---|
| 25, all served by the leader | 10.7 ms | 16.9 ms | 63 ms |
| 50, of which 18 are past the leader's 32 | 10.8 ms | 22.4 ms | 76 ms |

With 5,000 readers every entry arrived, but the p50 was 1.7 s, while the one load process got half a core.
The limit of 32 keeps the auction's 20 readers at one hop.

## 50,000 readers on one host
`crowd` for 6 s on a quiet host with 32 cores. **T11's p99 of 100 ms is missed, and the limit is the host, which also runs the 50,000 clients.**

| | p50 | p99 |
|---|---|---|
| As it was, two runs | 51, 65 ms | 121, 153 ms |
| The client on the node's WebSocket library, two runs | 64, 53 | 139, 129 |
| And 32 reader threads, not 64 (4 s) | 55 | 114 |
| 25,000 readers | 25 | 49 |

The tree is not the cause: the receipt takes 2 ms, and no node uses more than 0.2 cores. One delivery costs a node 13 to 14 µs, three quarters of it in the kernel's send,
which on loopback does the receiving too. It costs the client 19 to 22 µs, spread thinly over everything that touches a connection's memory.
So one entry needs 1.7 core-seconds, or over 50 ms of the whole host, and entries that come close together wait for each other. Half the readers wait half as long.

I guessed that the client's zeroing of 16 KiB before each read mattered, since it was among the top lines of a flat profile. Removing it made no difference that shows through the noise.
A generator that only counted bytes would probably meet the target, but would no longer measure readers that check their pages.

On `013b9dd`, three runs of 30 s had a p99 of 124 ms, 152 ms and 1.8 s. In the last, readers fell 2 s behind twice, 20 s apart, and I did not find out why.

## Parked readers
The leader had a map of maps of sets, whose smallest nodes come to about 1 KiB for a namespace with one reader. Flat sets of short keys replaced it.
A counting allocator in the simulator shows 705 bytes freed for each follow that ends, gateway and leader together, with 2,500 private namespaces followed on one connection.
A connection's own buffers come on top.
