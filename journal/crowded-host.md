# Why the auction collapsed beside quiet namespaces

## The problem

`tidewell.toml` puts 1,200 nodes on one host. With 100,000 namespaces and 20 s, a bid's median was 8.5 s or the run did not end, where `786e8e4e` had had 16 ms.

Unless they say otherwise, the runs below are single ones on 32 cores **without IFMA** that ran nothing else. That host gives about 26 cores, since six stay idle even while a hundred threads are ready. A patch counted every message, job and timer, and runs ended before the logs were read back, so they show speed and no promise. Waits are in ms.

## What it was

**The generator ran out of files,** by its arithmetic and the counts. A steered writer keeps its first connection, so 10,000 of them pass the limit of 20,000 files after about 8 s. The counts showed no dials at the time of the kill: a process that could not open a pid file took every node for stopped, and killed none. Three runs of three did not end, one of them with the data in memory. With two load processes, the kill happens and the runs end.
So **earlier figures of `auction.toml`, `tidewell.toml` and `wake-up.toml` with steering are in doubt,** if they ran for longer than that under this limit.

**One neighbour's write capped the auction.** A queue of 256 KiB counted as bulk for a second after any other namespace's turn, and bulk has 1 MiB in flight. That is 2,900 bids, so with flights of 70 ms the committee saves less than 40,000 a second. The queue then stays long, the leader cuts credit, and writes that have waited 1.5 s are turned away.
It showed as a p99 that fell by one second in each second: some bids waited until the load ended, while quiet writes had a median of 16. A namespace now has company only if others have turns in about 16 batches a second. The price is that a rare neighbour may wait behind a full pipeline.

I weighed a room that grows with the present flight time. It runs away on a thin link, where the room makes the flight.

**The hosts differ too.** The 16 ms had IFMA. Here `786e8e4e` had a median of 22 and a p99 of 805 with its data in memory, in one run. On the disk its two runs kept the host as full, and were cut off before they reported.

## What is full

One profile of 3 s, on another host, beside a compiler that took two cores:

| Before the kill, with IFMA | Cores |
|---|--:|
| The generator | 4.9 |
| The auction's members, and the next busiest node | 4.0 |
| The next 62 nodes, which are mostly its gateways | 5.2 |
| All other nodes: 500 quiet writes a second, follows and reviews | 9.5 |

The last row's profile is flat, and a third of it is in the kernel. The disk takes 20,000 to 22,000 writes a second for 4,700 flushes of journals, since this ext4 has no journal of its own and writes the inode with each. By the code, checkpoints and the file `origin` add about 1,200 syncs. Flushes took 1 ms in some runs and 14 to 170 in others, so both are at their edge.

Past that edge the disk stops too. In a run beside a compiler, 2,800 threads were blocked while it took under 2,500 writes a second. My guess is that threads which wait for one of its 256 tags then also wait for a processor. Questions about stalled committees rose to 15,000 a second, and their dials to 4,500.

## What else is kept

| Change | Its own count in the simulator, with it |
|---|---|
| A gateway pings after a page only if pages have lately come closely, or the next is four gaps late | No ping for a page a second |
| Its watch of a quiet committee's member begins with the request, and ends with the answer | No ping for a lone write |
| A quiet follow whose leader has died asks its own member first, and not all five | One node asked |
| A gateway that is run late asks after many stalled committees less often | 8 questions at most in 1.75 s |
| Followers that say they are held up are not surveyed. In an overload that was 13,000 messages a second | No survey |
| Timers end with their deadlines, and idle pings share wake-ups | Not counted alone |
| The generator's pacers wake at most every 0.4 ms | Not counted alone |

Each script fails without its rule. On processes, an earlier form of the first two and the timers took pings from 2,475 to 1,368 a second, and timers from 8,074 to 6,686. The cores did not visibly move.

**The price:** a member that freezes between two rare pages is found by its witness in about 1.5 s, and no longer by a ping in 0.4. A frozen node that is sent a lone request is pinged 75 ms later.

**What that uncovered.** The script of readers that can reach no follower failed, and on 13 of 48 seeds. Without the new rules for pings and surveys it failed on 9. On a thin link, the writers' backlog took the room that a cut of the readers' window left, so the delay was excused, and each excuse made the next longer: 77, 116, 141 and 246 ms.
Such a delay must now stay for 2 s, and the link counts as thin meanwhile. None of the 48 fails. Refusing the excuse while letting the link's thinness lapse left 11, and only keeping the link thin left one.

## Measured

The last three rows are one build on one host, in turn, with a switch for the rule of company. The first two are an earlier build on a host where other tenants took 1 to 2 cores. One more run, from before the changes in the table above, did not report in time.

| `tidewell.toml --seconds 20` | A reader's median | p99 | Each second's p99 before the kill | In the second of the kill |
|---|--:|--:|---|--:|
| Any neighbour is company | 1,194 | 13,894 | 1,094 to 17,105 | 10,674 |
| The same, while flushes took 170 ms | 2,300 | 16,343 | 12,198 to 18,956 | 11,354 |
| Any neighbour is company | 510 | 5,009 | 3,928 to 6,521 | 3,564 |
| **As kept** | **68** | **1,339** | 106 to 304 | 2,793 |
| As kept, with the data in memory | 17 | 500 | 24 to 60 | 726 |

So the backlog now drains: five seconds after the kill, the p99 is back at 42. **The aim of a median of 25 and a p99 of 250 is still missed.** The median is the shared disk's. The p99 is the kill's, which lands on a host with no core to spare. No run with IFMA had a host to itself.

`spread.toml` was not changed. One run of 6 s had a p99 of 218 on 19.7 cores, while other tenants took three. For its 50,000 writes a second there were 30,000 bundles, 24,000 messages with receipts, and about 4,000 batches. Its gateways check every signature in groups of about four, since no committee counts as busy. Sparing that check is the next thing to try.

## Wrong guesses, and what is left

- I took ext4's one thread for unwritten extents for the limit. Five busy and 295 quiet writers had the same waits with `O_DIRECT` or zeros ahead, within a fifth. Beside 500 spinning threads the medians were 2.4, 1.4 and 0.7 ms, and nothing collapsed.
- I first judged each page by its own gap alone. A script of a thin link then failed, in which close pages turn rare. I blamed an unmeasured round trip, wrongly. It passes now that close pages keep their member watched for 2 s.
- A quiet write still costs ten flushes, five updates, three loads, seven messages with the time and most of a dial. The time could ride on the next message, which would save about 2,500 packets a second.
- The kill costs about 4,000 handshakes in its first second, of which 900 are for new witnesses. Those could wait.
