# What quiet committees cost a host with 1,200 nodes

## The problem

In `tidewell.toml` a bid took 10 s at the median, and its members' flushes took 320 to 540 ms. The suspect was the number of flushes that 500 quiet writes a second cause.
A patched build counted every message, job, timer and turn of all nodes in one shared table, and that was read each second beside the kernel's counts. All runs had 100,000 quiet namespaces.

**The count of flushes was not the cause.** The same disk made 8,000 flushes a second for `spread.toml`, in under 2 ms each. In Tidewell it made 5,000 while three cores were idle, and 100 to 2,300 in every second in which none was.
A flush takes several steps in the kernel's own threads, and I take it that each waits its turn behind hundreds of nodes. So a full host has a slow disk too.

**What fills the host is wake-ups.** The nodes outside the auction took 14 cores, in a flat profile. That is about 350 µs a turn, since a node that wakes thirty times a second finds every cache cold. Two fifths of those turns were pings, their answers and their timers.
And slowness made more of them. A batch that took 250 ms had its gateway ask, and so dial, all five members, and then strangers. One that took 500 ms had its leader survey the followers.

## What is kept

| Change | Its own count in the simulator: without it, and with it |
|---|---|
| The certificate that members store goes with the commit's notice. A node that seldom flushes files it at once, and flushes it with the commit | Flushes of a lone write on five members: 15, **10** |
| A batch with no entry, as for a follow or a duplicate, calls for no flush of its commit. Nor does a term's first entry | Its flushes: 10, **5** |
| A follower that has forwarded a request watches its leader until the commit, and not for 2 s | Pings after it: 5, **1** at most |
| An idle peer is pinged after 15 s and not 5, which is longer than a review takes to come round | An idle committee's pings: **none** |
| No silence under twice a node's own flush earns a ping, up to 600 ms | Pings for a batch whose flushes take 200 ms: **none** |
| A gateway and its member do not tell each other the time, and no answer to a ping or to the time brings it | Not counted alone |
| A few namespaces that are due to sleep wait up to 4 s for some other turn | Not counted alone |
| In a network of 50 nodes or more, a quiet committee that stalls is asked one member at a time. Only one is asked while that offers to serve, and no stranger while many routes stall | Nodes asked in 2.5 s: 5 or more, **1** |
| A leader asks after its followers from its fourth late batch on | Surveys for two late batches: **none** |
| A failed dial to a dead member leaves Raft's backoff as it is | Questions in 10 s: **6** at most |
| A leader asks its 16 witnesses only once a silent member is nearly half way to being replaced | Witnesses asked in the first 2 minutes: 16, **none** |

`traps/lone_writes.rs` and `traps/dials.rs` hold the counts in bold, and each script but the one for idle pings fails without its rule.

These are the counts on processes, in each second, from one run each on a host that was also compiling. The first build has the first two changes and the last two, so the difference is that of the pings and the clocks. Its gateways still asked every member, and a slow flush put no ping off in either.

| 1,200 nodes | First build | Second build |
|---|--:|--:|
| With 10,000 follows and no writes: turns | 17,000 | 5,000 |
| The same: pings | 3,200 | none yet, and 400 to 650 in a later run |
| Under load, before the kill: turns | 50,000 | 35,000 |
| The same: pings | 5,800 | 3,300 |
| The same: timers | 10,500 | 7,200 |
| The same: messages with the time | 5,300 | 2,900 |

**The prices.** A leader that freezes while nobody uses its committee is replaced after 15 s and not 5. A request still has it replaced at once. A gateway whose follows are all silent notices a frozen member as late, unless its witness reports an entry.

## A lost operator

The kill of 77 nodes costs about 130 elections, which are the least of it. In the next two seconds the gateways ask again for 1,500 follows. Each takes a batch, and most take one or two dials, so dials rise from 900 to 6,000 a second.
Then the leaders kept dialling each dead member twice a second, and asked 16 witnesses in every review. Those two are gone, and so are half of the follows' flushes. The follows' batches and dials remain, and yield to nothing.

## Tidewell on one host is still missed

These ran on 32 cores without IFMA that ran nothing else, though other tenants took 3 to 9 of them. Each is one run, with the counting patch. The later build also has all else that changed meanwhile, and ran on another host, so no row is one change's gain. Counts are of each second before the kill.

| | `9f03475f`, 16 s | With these changes, 20 s |
|---|--:|--:|
| Turns | 70,000 | 53,000 |
| Pings | 8,900 | 2,700 |
| `Who` questions; in the three seconds after the kill | 2,000; 10,000 | 750; 4,200 |
| A quiet write's median and p99, ms | 421, 1,465 | 166, 766 |
| A bid's median and p99 at a reader, ms | 16,359, 28,738 | **8,528, 23,413** |

A second run of the later build did not end within 200 s, and a run with only the first build's changes never recovered from the kill. Two cores at most were idle, and a flush took 160 to 185 ms on average.
So that host is still over the edge at which its disk slows down. No run with IFMA had a host to itself. What a quiet write still costs is about ten flushes, five updates of an index, three loads and two dials, since its gateway has seldom met its committee.
The next savings are to choose a member that the gateway already has a link to, and to store a certificate without an update.

## Not kept

- **Followers that watch a lone batch late.** Its gateway watches the leader anyway. But a leader that froze right after a write was then replaced later than the scripts of `traps/strain.rs` allow.
- **One flush for each member.** The commit's flush [bounds what a lone survivor leaves in doubt](bugs/recovery-omits-last-half-second.md), and any member may be that survivor. It [went later](lone-write-on-disk.md), once recoveries kept such a tail.
- **Later checkpoints.** They take about 560 of the 5,500 syncs a second, but hold the apps' accounts, which no replay restores.

## What the changes uncovered

- A new leader placed revocations by its own clock until its first batch. The heads that it restated after each restart had always made that batch early. It now places them again at its first stamp.
- [A leader that gave way for its thin link went on serving gateways](bugs/benched-leader-keeps-gateways.md).
