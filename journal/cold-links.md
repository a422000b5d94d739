# A link that turns busy

## The problem

On 15 machines, the seconds with the longest waits were the first of a spike, those after a move between members, and some that lay 10 s apart. No stage of [the trace](trace.md) held the time, so it lay in the kernel's connections.

## The experiment

One connection crossed a TUN device that delayed each packet by 14 ms. It carried 28 KB every 4 ms, as an auction's batches do, and twice that from the 14th second to the 17th. The host was busy, and ran Linux 7.3.
These are each run's p99 of the one-way delay, in ms. Packets were of up to 60,000 bytes, as between those machines.

| | The first second | The first second of the spike, or a later one of it |
|---|---|---|
| BBR, nine runs | 65 to 1,106 | 113 to 116 in three runs, and under 25 in six |
| CUBIC, nine runs | 80 to 1,355. Two runs fell 8 s behind | Under 25 in the other seven |
| **BBR, with room for 2 MiB from the start,** eight runs | **27 to 28** | 115 in one run, and at most 40 in seven |
| **CUBIC, with that room,** eight runs | **27 to 33** | Under 25 |

Linux gives a new connection 128 KiB to receive in, and grows that only as the program reads. The cause of the delay was not traced further than that the room removes it.
A link between two followers carries only signatures until one of them leads, and a gateway's link to a spare member carries nothing. So every failover and every move began on such a link.

## The decision

Both ends of each link between nodes ask for that room as it opens (`node/tcp.rs`). It is a limit, and takes no memory while the node reads.
`SO_RCVBUF` cannot do it: without privileges it is capped at about 200 KiB, and it ends the buffer's growth. Raising the low-water mark for a moment has neither fault.
Clients' connections are left as they are. With a round trip of 1 ms, six runs had a first second of 1 to 2 ms without the room.

## The congestion control

| p99 in ms after the first 4 s, three runs each | BBR | CUBIC |
|---|---|---|
| Packets of 1,500 bytes, none lost | 88, 89, 134 | 17, 19, 20 |
| Packets of 9,000 bytes, one in 1,000 lost | 127, 155, 163 | 292, 1,353, 1,887 |

BBR holds a connection to four packets for 200 ms every 10 s, to measure its round trip. With ordinary packets that delayed batches by up to 260 ms, and with the largest by about 25. It also finds a doubled rate late.
CUBIC has neither pause, but cannot carry an auction over a link that loses packets. Neither is right for all, and a program without privileges may not be allowed to choose. So a busy link's first connection leaves BBR, and the node [adds connections](braids.md) where that one is not enough. Those ask for BBR, and do without it if the host refuses. A quiet or short link is left alone.
