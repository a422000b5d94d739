# A wave of writes to quiet namespaces takes a busy one's share

Scripts: none
State: open

The benchmark `workloads/wake-up.toml` found it. While 100,000 sleeping namespaces were each written once, the auction's bids had a p99 of 7 to 10 s. No write was lost.

One cause is inside a node. Signature checks are shared out by connection, since a request's app is known only at its leader, and only once its namespace is loaded. So a wave through many connections gets many shares.
`a_wave_of_writes_to_quiet_namespaces_leaves_the_auction_its_share` is ignored, and shows that: all 400 writes of a wave through 40 connections are answered before the last of 100 bids through one.

The other is that the benchmark's nodes share a host, whose processors the wave fills. No queue inside one node can help there. [Gathering in rounds](../scattered-writes.md) was tried, and gained little.

Sharing the checks by key was weighed, but anybody can make keys. What is left to try is a share for the namespaces that a gateway has lately saved writes to, and slowing quiet committees as their flights lengthen. Judging either needs a host of its own.
