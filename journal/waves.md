# Spreading out a wave of writes to sleeping namespaces

## The problem

`wake-up.toml` writes once to each of 100,000 sleeping namespaces within a second, through 50 gateways, beside the auction. A gateway has eight writes for each of 256 committees, and passed each on alone. So a batch had few writes, and the wave filled the host for 6 s.

## The options

| Option | Verdict |
|---|---|
| A fair queue in each node | It cannot help where the processors go to other nodes |
| A window of committees at each gateway | Not built. Gateways drift apart, so batches stay small, and even a window of one keeps 50 committees at work |
| Leaders that wait for more | Not built. Each write would still cost a message and often a dial within that second |
| [A fixed sweep](sweeping-waves.patch) | It holds writes for seconds where processors are free |
| **Slots by the wall clock, with a period that follows lateness** | Kept, in `core/edge/waves.rs` |

Lateness alone would also hold a steady load on a machine that other tenants starve, where nobody gains by it. So only what exceeds twice the rate of the last three seconds is a wave, and networks of up to 32 nodes have none.
The first rate is low, since the gateways of a wave together overload a host within milliseconds. It grows by half in each slot until one is late, so an idle gateway passes 256 committees within 80 ms.

## Measured

Single runs on 32 cores without IFMA, where the auction alone takes 18 of the 26 that the host gives. They ended before the logs were read back. Waits are in ms.

| | The bids' p99 | Their longest | The wave's median and p99 | Nodes' cores in the wave |
|---|--:|--:|--:|--:|
| Before | 6,791 | 25,788 | 4,612, 6,070 | 22 to 27 |
| With slots, and [fewer pings](crowded-host.md) | 2,652 | 3,324 | 3,959, 7,684 | 19 to 21 |
| The same in a later build, on a quieter host | 1,245 | 1,749 | 3,596, 8,212 | |
| There, and [a rare neighbour is no company](crowded-host.md) | **482** | 867 | 3,455, 6,435 | |

The first two ran in turn, and so did the last two. Before the wave, each second's p99 was about 20.

**The aim of 100 ms is still missed, and the wave itself now ends later,** after 8.2 s and not 6.4. The host is still full from the wave's first second on. In that second the generator and the gateways read 100,000 writes whatever the period is. Then the gateways make 1,200 to 1,700 dials a second, since each meets nearly every node for the first time.
A wave that entered through members to which a gateway has links would spare those.

**A connection's period is also bounded by its own burst,** since [a stranger's wave](bugs/strangers-wave-costs-last-second-bids.md) held up everybody's writes. The table is from before that. Each connection of `wake-up.toml` wakes 100 namespaces and so reaches the longest period, but its first writes now leave sooner. That has not been measured at full size.

A lone burst on an idle network pays too: writes to more than eight sleeping namespaces at once wait some tens of ms at their gateway. Follows and other reads are not spread out.
