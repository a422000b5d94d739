# Where the auction's time goes

The main job is 40,000 bids a second with 3 s of 80,000, among 1,200 nodes on 15 virtual machines of 8 cores in three sites, with the largest operator's 77 nodes killed in the spike.
`peers/trial.py` runs it, and `python3 -m trials.spent OUT/LABEL` prints each machine's share. Every run here had IFMA, and kept every promise. Waits are in ms.

## The questions

These need the machines, since one host has neither their links nor their limits:

1. What does each machine spend its time on, and why are the last ones last?
2. If the clients used only a few gateways on each machine, what would be the next limit?
3. What do steering the clients, the readers' one stream, and leaving members that pause each gain there?
4. With cold links mended and readers resuming from memory, what is left?
5. What do the final build, `09b51ef6`, clients that stay and the sketch of the floor give in turn?
6. How long does a bare thread pause on a starved machine, and is it waking that costs or running?
7. What do a second member for each hub, and fewer hand-overs between threads, each gain there?

## The limit

The sites are 20, 28 and 35 ms apart. Under the best leader a majority is 20 ms away. A bid from another site needs its way there and about one such round trip, which is 20 to 34 ms.
A bid under a closing time from the leader's own site needs two round trips, [one of them for the clocks](closing-time.md). A third of the bids come from there, so **the limit of the p99 is about 42 ms**, with a flush of 1 ms and two checks of 0.5.

The work that cannot be avoided is five checks of 4.6 µs for each bid, which is 1.8 of the 120 cores in the spike.

## The table

"Before" is one run of `9f03475f`, in which other tenants took 29 cores, so it shows robustness more than speed. "Now" is the middle one of three runs of `7bdb7c27`, with 7 taken, on other machines.

| | Limit | Before | Now |
|---|--:|--:|--:|
| **Send to reader, p99** | **42** | **11,276** | **332** |
| Send to reader, typical | 20 to 42 | 2,764 | 56 |
| Send to receipt, typical and p99 | The same | 257, 3,238 | 56, 301 |
| A machine's own readers' p99: half of the machines, 90%, the last | 42 | 8,716, 11,501, 12,449 | 128, 474, 626 |
| The same for its writers | 42 | 3,175, 3,505, 3,575 | 134, 367, 413 |
| Cores in use, of 120 | | 48 | 37 |
| Of those, nodes, load generators, and forwarding between machines | 1.1 for the checks | 33, 9, 6 | 17, 9, 11 |

The phases of a bid in the run called "Now" follow, as typical and p99. Each is the upper end of a bucket that doubles, so they do not add up.

| Phase | It waits for | Sound members | The last follower |
|---|---|---|---|
| In its gateway | Credit and the pace | 0.1, 1 | |
| The leader's check | Computing | 1, 8 | |
| In the leader's queue | The clocks' round trip, and the next batch | 8, 66 | |
| From the batch to its certificate | A round trip, and the next two rows | 33, 66 | |
| A follower's check | Computing | 1, 8 | 2, **262** |
| A member's flush | The disk | 1 to 4, 8 to 16 | 8, 66 |
| From a certified page to its link | The readers' window | 0.1, 0.1 | 0.1, **524** |

These are the cores of each machine in that run, out of 8. "Queued" is the mean number of the member's threads that were ready and had no processor.

| Machine | Receipt p99 | Read p99 | Member | Other nodes | Of both, in the kernel | Load | Forwarding and the rest | Idle, for a disk | Idle | Stolen | Member's threads queued | 1,000 packets/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 4 in a | 94 | 94 | 0.0 | 0.7 | 0.2 | 0.5 | 0.6 | 0.2 | 5.7 | 0.2 | 0.0 | 7 |
| 1 in a | 97 | 101 | 0.0 | 1.1 | 0.4 | 0.8 | 0.7 | 0.1 | 5.0 | 0.3 | 0.0 | 6 |
| 3 in a, follower | 97 | 95 | 0.8 | 0.7 | 0.4 | 0.5 | 1.1 | 0.3 | 4.3 | 0.1 | 0.1 | 17 |
| 5 in b, follower | 105 | 107 | 0.8 | 0.9 | 0.4 | 0.7 | 1.0 | 0.3 | 4.1 | 0.3 | 0.1 | 12 |
| 7 in b, follower | 105 | 107 | 0.3 | 0.7 | 0.3 | 0.5 | 0.7 | 0.2 | 5.4 | 0.0 | 0.0 | 9 |
| 2 in a | 114 | 103 | 0.0 | 0.9 | 0.3 | 0.6 | 0.6 | 0.2 | 5.4 | 0.4 | 0.0 | 6 |
| 0 in a, leader | 119 | 116 | 0.9 | 0.9 | 0.5 | 0.6 | 1.0 | 0.4 | 3.3 | 0.8 | 0.2 | 13 |
| 9 in b | 134 | 156 | 0.0 | 1.2 | 0.4 | 0.8 | 0.7 | 0.3 | 4.1 | 0.9 | 0.0 | 5 |
| 8 in b | 136 | 131 | 0.0 | 0.7 | 0.2 | 0.6 | 0.5 | 0.2 | 6.0 | 0.1 | 0.0 | 5 |
| 6 in b | 142 | 128 | 0.0 | 0.9 | 0.3 | 0.7 | 0.6 | 0.2 | 5.1 | 0.4 | 0.0 | 6 |
| 13 in c | 360 | 397 | 0.0 | 0.9 | 0.3 | 0.6 | 0.5 | 0.2 | 5.6 | 0.2 | 0.0 | 5 |
| 14 in c, follower | 360 | 474 | 0.8 | 1.2 | 0.6 | 0.7 | 0.9 | 0.5 | 2.2 | 1.7 | 0.4 | 9 |
| 10 in c | 367 | 626 | 0.0 | 1.0 | 0.3 | 0.7 | 0.7 | 0.2 | 4.8 | 0.6 | 0.0 | 6 |
| 11 in c | 367 | 413 | 0.0 | 0.8 | 0.3 | 0.6 | 0.6 | 0.2 | 5.3 | 0.5 | 0.0 | 6 |
| 12 in c | 413 | 421 | 0.0 | 0.9 | 0.3 | 0.6 | 0.6 | 0.2 | 5.6 | 0.1 | 0.0 | 6 |

**Up to the 90%, the machines mostly wait.** They are idle for 40 to 75% of their time, and wait for a disk for 1 to 5%. Nodes compute for 9 to 22%, of which about a third is in the kernel, and forwarding takes 6 to 14%. A typical bid spends 20 to 42 of its 56 ms between sites.

**Why the last were last,** in the three runs:

| Run | p99 | The last machines | Why |
|---|--:|---|---|
| 1 | 346 | Two in site b | Each lost 4.3 or 4.4 of its 8 cores to other tenants, and its own clients, hub and generator stood still with it. One held a follower and a second follower was killed, so every second's p99 was 140 or more |
| 2 | 191 | Two in site b | They lost 3.4 and 4.3 cores, and held no member. Sites a and c had 75 and 90 |
| 3 | 332 | All five of site c | Its only follower's machine lost 1.7 cores, and its checks and pages stalled in the spike. The other seconds had 64 to 131 |

## What each change gained

The rows are separate runs on four sets of machines, with the p99s of each. Some have a million quiet namespaces in place of four. Only rows with the same set ran in turn, and other tenants took 7 to 29 cores.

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

Sets 3 and 4 ran nearly the same code, so **the machines move the figure between 107 and 346.**
I had taken steering for the whole cure. But clients that stay now have 301 to 413, on 31 to 33 cores of nodes in place of 17, so the other changes remove most of the seconds by themselves.

On the fourth set with 75 nodes, readers had 85, 88 and 121, in turn with 60, 67 and 63 for [the sketch](members-face-gateways.md). A killed leader cost them 247 and 484 at most, and a frozen one 794 and 778.

## Past the main job

One run offered 120,000 bids a second from a cold start, with the same fault. Every bid was saved, and readers had a median of 116 and a p99 of 2,267.
The p99 fell from 2,992 in the first second to under 600 by the seventh, and was 173 to 195 in the last three. So the opening's backlog drains slowly at that rate. Members took 1.0 to 1.5 cores, and sent up to 127 MB/s.

## What stands in the way

- **A starved machine's own clients.** A machine has a fifteenth of the bids, so one that loses half of its cores sets the p99 whatever the members do. In the first run such a machine's generator itself sent 28 ms late at the p99. A hub on another machine would spare its clients one starved process, and has not been tried.
- **The first second of a follower's trouble.** Leaving it takes some hundreds of ms, and a move costs readers 200 to 300. A spike of 3 s can bear 200 ms in all. My guess is that only a second member that answers too would hide it.
- **The leader's own site pays two round trips,** so a calm second's p99 is 64 to 80. That leaves 20 to 35 for the spike.
- **One host still collapses under 1,200 nodes.** With IFMA and nothing else running, `tidewell.toml` for 20 s with 100,000 namespaces did not end within 100 s. [What quiet committees cost](lone-writes.md) has its counts.
