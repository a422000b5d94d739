# A node takes fewer follows than 0.5.0 did

Scripts: none
State: open

A model that compared the limits with those of 0.5.0 found it. Connections with many follows could hold 786,432 between them. Since [follows were bounded in memory](requests-pass-the-budget.md), they can hold 262,144.

0.5.0 stated both that number and a bound on memory, and `follows-pass-budget` showed that it could not keep both. A follow counts as 1 KiB, and would have to shrink to a third. That is out of reach: 262,144 follows of one public namespace, with no tokens, grew a node by 435 MiB, or 1.7 KiB each, with what its allocator had kept of their grants.
By reading, a follow's request and its places in the gateway's tables take about 1 KiB. So the old number needs follows that are no requests, and the limit stays as the changelog states it.

`twelve_connections_have_all_their_follows` is ignored, and shows it.
