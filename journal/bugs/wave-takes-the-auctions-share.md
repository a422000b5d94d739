# A wave of writes to quiet namespaces takes a busy one's share

Scripts: none
State: open

The benchmark `workloads/wake-up.toml` found it. While 100,000 sleeping namespaces were each written once, the auction's bids had a p99 of 7 to 10 s. No write was lost.

One cause is inside a node. Signature checks are shared out by connection, since a request's app is known only at its leader, and only once its namespace is loaded. So a wave through many connections gets many shares.
`a_wave_of_writes_to_quiet_namespaces_leaves_the_auction_its_share` is ignored, and shows that: all 400 writes of a wave through 40 connections are answered before the last of 100 bids through one.

The other is that the benchmark's nodes share a host, whose processors the wave fills. No queue inside one node can help there. [Gathering in rounds](../scattered-writes.md) was tried, and gained little.

A profile of the wave has all 200 nodes about equally busy, on 22 cores, with three tenths of that on the threads that load namespaces and update indexes.

**Sweeping the committees in turn** is kept as [a patch](../sweeping-waves.patch). A gateway that has more than 500 writes a second for committees that it seldom uses holds each until the wall clock comes round to its committee, so all gateways' writes meet in few batches.
Each row is one run with 200,000 quiet namespaces, on 32 cores without IFMA, in ms. Other tenants took 2 to 6 cores in the first and third, and none in the others.

| The sweep's period | The bids' p99 | The wave's median and p99 | The mean wait in a leader's queue |
|---|--:|--:|--:|
| None | 8,192 | 5,468, 7,193 | 53 |
| 0.5 s | 22,217 | 2,714, 5,317 | 46 |
| 2 s | 6,046 | 3,414, 5,050 | 57 |
| 4 s | 3,903 | 2,068, 4,049 | 9 |

It would hold every write of such a gateway for seconds even where processors are free, so it is not kept. These runs may also have met [the generator's limit on files](../crowded-host.md).

**Gateways now [spread a wave out](../waves.md) only while they are run late,** and a rare neighbour no longer caps the auction's rate. That took the bids' p99 from 6.8 s to 0.48 s, in single runs on two hosts. The aim is 100 ms, so the bug stays open.

The first cause is untouched, and its script is still ignored. Sharing the checks by key was weighed, but anybody can make keys. What is left to try is one share for all the namespaces that a gateway wakes.
