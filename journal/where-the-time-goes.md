# Where the auction's time goes

The main job is 40,000 bids a second with 3 s of 80,000, among 1,200 nodes on 15 virtual machines of 8 cores in three sites, with the largest operator's 77 nodes killed in the spike.
`peers/trial.py` runs it, and `python3 -m trials.spent OUT/LABEL` prints each machine's share. Every run here had IFMA, and kept every promise. Waits are in ms.

## 0.7.0 in turn with 0.6.0

`ed545f42` and `65b60282` took turns on one set of machines, under one load generator. Other tenants took 13 to 29 of the 120 cores, and the hosts' default was BBR.

| | 0.6.0 | 0.7.0 | The aim |
|---|---|---|---|
| **The main job,** a reader's p99 | 1,935, 1,090, 112 | **153, 202, 242** | The middle run at 0.6 of 0.6.0's: met. 84: missed |
| The same, a reader's median | 126, 77, 58 | 64, 90, 95 | |
| Beside 5,000 quiet writes a second, not 500 | 7,895 | 1,935, 374, 494 | 1.5 times the first row: **missed,** at 2.4 in the middle run |
| Beside 20,000 | Not run again; a fifth of the bids had no answer | 20,424, and every bid was saved | Every bid is saved: met, in one run |
| Those 5,000 alone, the nodes' cores | 44.2, 43.8, 46.0 | 33.1, 33.2, 33.8 | 18: **missed** |
| The same, a quiet write's median | 64, 63, 75 | 86, 68, 75 | |
| The same, its p99 | 614, 438, 794 | 352, 283, 242 | |
| The same for each write: messages, flushes, updates, turns | 33, 7.8, 2.9, 44 | 18, 8.0, 0.15, 30 | |
| An overload up to 320,000 a second, with a million namespaces: uneven seconds of 60 | | Writers 0, readers 30 | None: met for writers, **missed** for readers, in one run |
| Each site in turn is cut off for 10 s, with no quiet namespaces: its readers are level after | | 8.1, 3.5 and 3.2 s | 5 s: **missed** in one cut of three, in one run |
| The same: the longest wait elsewhere | | 0.9 s | 1.5 s: met |
| Six machines that lose 0.1% of their packets of 1,500 bytes, held to cubic: a reader's p99 | | 176, 195, 949, and every bid was saved | 300: **missed** in one run of three |

The machines explain much of the first row. A bare round trip took 102, 86 and 28 ms over its least at the p99 in the runs of 0.6.0, and 39, 34 and 28 in those of 0.7.0. **In its one calm run, 0.6.0 had the best figure of all.** On other sets, earlier builds of 0.7.0 had 153, 173 and 219, and 92 with no operator lost.
The first run of 0.7.0 ended in set-up, and the third figure is its replacement. One machine's nodes reported hanging flushes and then went silent, and that machine's generator could not create a namespace within 30 s. The cause was not traced further.

| The runs with 1,090 and 153 | Limit | 0.6.0 | 0.7.0 |
|---|--:|--:|--:|
| A machine's own readers' p99: half of the machines, 90%, the last | 42 | 894, 1,556, 1,619 | 112, 215, 262 |
| The same for its writers | 42 | 778, 1,718, 1,788 | 110, 202, 247 |
| The p99 in the first second, in the spike's worst, and in the last | | 1,824, 447, 295 | 112, 283, 121 |
| Cores: in use, of those the nodes', and taken by others | | 38, 21, 28 | 34, 16, 29 |

In that run of 0.7.0 the leader's machine computed on 3.4 cores, waited for its disk on 0.3, lost 0.7 and was idle on 3.5. So the machines mostly wait. The four last machines are the four that lost most, 3.9 to 5.1 cores each.
At the leader a bid waited 16 ms for the clocks and 33 for its certificate, and 66 for each at the p99, by buckets that double.

**What stands in the way now:**

- **The main job.** The spike itself no longer shows: with no operator lost, its seconds had a p99 of 94 to 99 against 71 to 110 around them. The two seconds around the kill have 230 to 320, and I have not traced which of hubs, relays and dials makes that.
- **Beside quiet writes.** The members' threads wait two to three times as long as they run, since the kernel shares processors by thread among 80 nodes. Only cheaper quiet writes would end that.
- **A quiet write** still takes 30 turns at [over 200 µs each](quiet-writes-at-full-size.md#where-9-ms-went), and the kernel alone took about 13 cores.
- **Readers in an overload** that have fallen behind share no relay, so they fill their member's link.
- **The worst cut and the worst lossy run** were not traced. An earlier build had 3.5, 5.5 and 4.9 s, and [187 ms](braids.md).

The rest of this file is of 0.6.0 and earlier builds.

## The questions

These need the machines, since one host has neither their links nor their limits:

1. What does each machine spend its time on, and why are the last ones last?
2. If the clients used only a few gateways on each machine, what would be the next limit?
3. What do steering the clients, the readers' one stream, and leaving members that pause each gain there?
4. With cold links mended and readers resuming from memory, what is left?
5. What do the final build, `09b51ef6`, clients that stay and the sketch of the floor give in turn?
6. How long does a bare thread pause on a starved machine, and is it waking that costs or running?
7. What do a second member for each hub, and fewer hand-overs between threads, each gain there?
8. What do the final build and `09b51ef6` give in turn?

## The limit

The sites are 20, 28 and 35 ms apart. Under the best leader a majority is 20 ms away. A bid from another site needs its way there and about one such round trip, which is 20 to 34 ms.
A bid under a closing time from the leader's own site needs two round trips, [one of them for the clocks](closing-time.md). A third of the bids come from there, so **the limit of the p99 is about 42 ms**, with a flush of 1 ms and two checks of 0.5.

The work that cannot be avoided is five checks of 4.6 µs for each bid, which is 1.8 of the 120 cores in the spike.

## The table

"Before" is one run of `9f03475f`, in which other tenants took 29 cores. "Steered" is the middle one of three runs of `7bdb7c27`, with 7 taken, and "Now" the middle one of three of `8457dba1`, with 10 taken. Each ran on other machines.

| | Limit | Before | Steered | Now |
|---|--:|--:|--:|--:|
| **Send to reader, p99** | **42** | **11,276** | **332** | **187** |
| Send to reader, typical | 20 to 42 | 2,764 | 56 | 60 |
| Send to receipt, typical and p99 | The same | 257, 3,238 | 56, 301 | 59, 176 |
| A machine's own readers' p99: half of the machines, 90%, the last | 42 | 8,716, 11,501, 12,449 | 128, 474, 626 | 169, 257, 262 |
| The same for its writers | 42 | 3,175, 3,505, 3,575 | 134, 367, 413 | 180, 195, 224 |
| A bare thread's lateness, typical and p99 | | | | 1, 3 |
| What a bare round trip takes beyond its least | | | | 2, 15 |
| Cores in use, of 120 | | 48 | 37 | 36 |
| Of those, nodes, load generators, and forwarding between machines | 1.1 for the checks | 33, 9, 6 | 17, 9, 11 | 17, 6, 13 |

The phases of a bid in the run called "Now" follow, as typical and p99. Each is the upper end of a bucket that doubles, so they do not add up.

| Phase | It waits for | The leader | The slowest follower |
|---|---|---|---|
| In a member's own gateway | Credit and the pace | 0.1, 8 | 0.3, 66 |
| The leader's check | Computing | 0.5, 8 | |
| In the leader's queue | The clocks' round trip, and the next batch | 8, 66 | |
| From the batch to its certificate | A round trip, and the next two rows | 33, 66 | |
| A follower's check | Computing | | 2, 33 |
| A member's flush | The disk | 4, 8 | 4, **131** |
| From a certified page to its link | The readers' window | 0.1, 0.1 | 0.1, 0.1 |

These are the cores of the members' machines and of two others in that run, out of 8.

| Machine | Receipt p99 | Read p99 | Bare pause p99 | Bare trip p99 | Member | Other nodes | Of both, in the kernel | Load | Forwarding and the rest | Idle, for a disk | Idle | Stolen |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 9 in b, the first | 150 | 160 | 2 | 10 | 0.0 | 0.7 | 0.3 | 0.4 | 0.7 | 0.2 | 5.5 | 0.5 |
| 14 in c, follower | 153 | 139 | 1 | 11 | 0.7 | 0.7 | 0.4 | 0.4 | 1.1 | 0.4 | 4.7 | 0.0 |
| 6 in b, leader | 160 | 160 | 1 | 11 | 0.9 | 0.8 | 0.4 | 0.4 | 1.2 | 0.4 | 4.1 | 0.2 |
| 4 in a, the middle one | 180 | 247 | 1 | 11 | 0.0 | 0.8 | 0.3 | 0.4 | 0.7 | 0.2 | 5.6 | 0.3 |
| 1 in a, follower, killed in the spike | 191 | 183 | 1 | 10 | 0.3 | 0.8 | 0.4 | 0.4 | 0.9 | 0.3 | 5.1 | 0.1 |
| 8 in b, follower | 191 | 166 | 3 | 14 | 0.8 | 0.8 | 0.5 | 0.4 | 1.1 | 0.5 | 2.9 | 1.4 |
| 3 in a, follower, the last | 224 | 262 | 10 | 32 | 0.7 | 0.9 | 0.5 | 0.5 | 1.1 | 0.5 | 2.9 | 1.3 |

**The machines mostly wait,** and a typical bid spends 20 to 42 of its 60 ms between sites. The first six seconds had a p99 of 63 to 69, and the spike 183 to 272.
**No machine is far behind the others any more.** The tail is the spike's, in which the nearest majority rested on two followers whose machines lost over a core each, and whose flushes took up to 66 and 131 ms.

## What a starved machine does

`trials/probe.py` runs beside each trial. On machines that lost 18 to 29 of their 120 cores, a bare thread woke 8 to 31 ms late at the p99, but **a bare round trip stretched by 35 to 106 ms.** It was 34 with hardly any load. So such a machine stalls its links more than its threads.

I had guessed that the cost lay in waking a sleeping processor, and that fewer hand-overs would cure it. With a busy loop of the lowest priority on every processor, the stolen cores fell from about 20 to 6, and the calm seconds' p99 stayed at 130 to 220, in one run. [Fewer hand-overs](wake-ups.md) showed no gain on the machines either.

The runs that took seconds had other causes, each of which made a stall of 100 ms last:

| What showed | Cause |
|---|---|
| Readers on sound machines stopped until the load ended | [The readers' window took jitter for a thin link](bugs/heavy-readers-stay-behind.md) |
| Half of the goodput, with the backlog in the gateways | Probably that [one neighbour's write capped the auction](crowded-host.md), which was traced on one host |
| A starved follower's checks waited for up to a second | [It had only eight batches out for checking](wake-ups.md) |
| A starved leader stayed for 7 s | [No follower passed for an heir](unsteady-members.md), and [the next survey was 5 s away](leader-placement.md) |

## What each change gained

The rows are separate runs on eight sets of machines, with the p99s of each. Some have a million quiet namespaces in place of four. Only rows with the same set ran in turn, and other tenants took 7 to 29 cores.

| Set | Build | Readers | Writers |
|---|---|---|---|
| 1 | `9f03475f` | 11,276 | 3,238 |
| 1 | The same, with the clients put on five nodes of each machine | 3,369 | 1,007 |
| 2 | [Clients are steered](steering.md), and the leader's [path is cheaper](serial-part.md) | 228, 1,134, 1,718, 894 | 147, 763, 389, 145 |
| 2 | And [members that pause are left](unsteady-members.md) | 382, 267 | 187, 114 |
| 2 | And [one stream for readers](one-stream.md) | 651, 183 | 283, 116 |
| 2 | The same, with clients that stay | 413 | 252 |
| 2 | And the gateways in use are sent away first | 211, 183, 247 | 145, 99, 99 |
| 3 | And [cold links](cold-links.md), readers that resume from memory, and [cheaper quiet committees](lone-writes.md) | 147, 332, 107 | 112, 247, 97 |
| 4 | **`7bdb7c27`** | **346, 191, 332** | 319, 160, 301 |
| 4 | `09b51ef6`, in turn with those | 5,983, 6,349, 2,933 | 2,013, 1,328, 2,933 |
| 4 | `7bdb7c27`, with clients that stay | 301 | 262 |
| 5 | `e4fb402b`, with the same nodes as `7bdb7c27` but for small fixes | 360, 224, 484, 1,203 | 257, 191, 413, 567 |
| 6 | `e4fb402b` | 4,273, 247 | 1,180, 198 |
| 6 | And [a generator with fewer hand-overs](client-hand-overs.md) | 224, 2,764 | 198, 2,764 |
| 6 | And the first [deputies](deputies.md) | 438, 319, 10,213 | 352, 252, 810 |
| 7 | `e4fb402b` | 163, 153 | 114, 131 |
| 7 | Deputies, and the cures of the four causes above | 163, 678, 763 | 145, 678, 733 |
| 7 | The same, with the allocator's purges off | 278, 237 | 233, 202 |
| 8 | **`8457dba1`,** in which vain copies back off and waves are spread out | **187, 145, 262** | 176, 139, 262 |
| 8 | `09b51ef6`, in turn with those, under the same generator | 11,966, 22,550, 12,952 | 10,417, 11,731, 11,966 |
| 8 | `8457dba1`, with clients that stay | 242 | 242 |

Sets 3 and 4 ran nearly the same code, so **the machines move the figure between 107 and 346.**
I had taken steering for the whole cure. But clients that stay now have 301 to 413, on 31 to 33 cores of nodes in place of 17, so the other changes remove most of the seconds by themselves.

**Set 7 does not show that the later build is better.** Its worse runs had a leader that moved in the spike, or whose machine stalled. So both builds then ran nine short trials each in turn, with 75 nodes and one generator.
`e4fb402b` had 86, 150, 156, 173, 180, 180, 233, 295 and 826, and the later one 95, 123, 160, 163, 166, 180, 183, 295 and 295. That is no loss, and at most a small gain. Its copies could still [fill a busy leader](deputies.md#copies-filled-a-busy-leader) then.

On the eighth set with 75 nodes, readers had 95, 80 and 94. The sketch had 80 some minutes later, and two more runs of it left bids unanswered, probably because its machines did not start together. A killed leader cost readers 272 and 332 at most, and a frozen one 949 and 626.

On the fourth set with 75 nodes, readers had 85, 88 and 121, in turn with 60, 67 and 63 for [the sketch](members-face-gateways.md). A killed leader cost them 247 and 484 at most, and a frozen one 794 and 778.

## Past the main job

One run of `7bdb7c27` offered 120,000 bids a second from a cold start, with the same fault. Every bid was saved, and readers had a median of 116 and a p99 of 2,267.
The p99 fell from 2,992 in the first second to under 600 by the seventh, and was 173 to 195 in the last three. The writers were level by the third second, so it is the readers who catch up slowly at that rate. Members took 1.0 to 1.5 cores, and sent up to 127 MB/s.

## What stands in the way

- **The spike on machines that others share.** It doubles every link's and every disk's load at once, and a majority needs two of four followers. Deputies hide one follower's stall from its site, but not a majority's.
- **A leader on a machine that is only somewhat starved.** One that loses 2 or 3 cores pauses too little to hand over, and its site's median is then about 95 and not 60.
- **[A late handover](leader-placement.md#a-late-handover)** costs 300 to 800 ms when it falls in the spike.
- **The leader's own site pays two round trips,** so a calm second's p99 is 63 to 80. That leaves 20 to 35 for the spike.
- **On one host,** [the shared disk and the dials after a kill](crowded-host.md).
