# Seven mechanisms on trial, and four deleted

## The problem

Testers of 0.6.0 found bugs where the mechanisms against long waits meet. A deputy hid [a silent member](bugs/busy-gateway-misses-silent-member.md), a tail made [a page that nobody could open](bugs/honest-member-sends-page-nobody-can-open.md), and a stranger could use [a wave](bugs/strangers-wave-costs-last-second-bids.md) to hold up bids.
Most of the mechanisms had won only against a planted fault, or only in the simulator. So a patched build of `bef575e6` got a switch and a counter for each of them.

| Mechanism | Verdict | Why |
|---|---|---|
| [Deputies](deputies.md) | Deleted, 1,400 lines | They hide a planted stall, and showed no gain on separate machines |
| [Tails](one-stream.md) | Deleted, 190 lines | They served one page in ten seconds, and no failover was shown to be quicker for them |
| [A leader's handover for its pauses](unsteady-members.md) | Deleted, 100 lines | It acted once in three runs on machines that paused all the time |
| [A hub's advice to leave](steering.md#a-hub-that-pauses) | Deleted, 140 lines | It showed no gain, and kept a timer running on every busy hub |
| [Steering](steering.md) | Kept | Without it the nodes took 37 cores in place of 22, and three times the messages |
| [Hubs on links](hubs.md) | Kept | Where clients stay and packets are limited, the median was 4 to 13 times as long without them |
| [Waves](waves.md) | Kept | Beside a wave, readers' p99 was longer without them in each of three pairs |

The counts of lines include tests and documents.

## At full size

These ran in turn on 15 machines in three sites, with 1,200 nodes, 40,000 bids a second, a spike of 80,000, and the largest operator killed in the spike. Each row is one run, and no run broke a promise.
"Six" is all but steering. Waits are in ms, and the bare trip is the p99 of a round trip between machines, less its least.

| Turned off | Readers' median | p99 | Nodes' cores | Messages a second | Cores lost to tenants | Bare trip |
|---|--:|--:|--:|--:|--:|--:|
| None | 183 | 3,720 | 23.8 | 62,600 | 24 | 69 |
| Six | 283 | 2,876 | 21.8 | 38,800 | 36 | 111 |
| Steering | 219 | 5,313 | 36.9 | 186,500 | 14 | 37 |
| None | 150 | 1,156 | 22.1 | 51,300 | 24 | 38 |
| Six | 62 | 198 | 21.6 | 52,000 | 13 | 23 |
| Steering and hubs | 332 | 6,349 | 34.0 | 101,800 | 18 | 296 |
| Six, with cubic | 77 | 215 | 21.9 | 49,600 | 13 | 15 |
| None, with cubic | 68 | 173 | 23.3 | 60,000 | 17 | 24 |
| Six, with BBR | 90 | 339 | 22.0 | 50,500 | 15 | 18 |
| Six, with cubic | 101 | 360 | 21.3 | 43,900 | 21 | 48 |
| None, with cubic | 86 | 307 | 21.8 | 56,600 | 17 | 31 |

The waits follow what the tenants took, and not the six switches. **These runs are too noisy to show a small gain,** and in the two pairs with cubic the run with everything on had a p99 that was 15% and 20% shorter. The six were not turned off singly.
In the run without steering the killed operator also had the leader, so only its cores and messages compare.

In the first two runs with everything on, deputies came first with 114 and 41 answers or pages a second, out of 46,000 bids. Hubs carried 5,001 and 3,772 parcels a second, and 51,800 with steering off.
Hubs advised 7 and 0 clients a second to leave, tails served 0.1 pages, and waves held no write.

## Under the load that each was made for

These ran on three cores of a crowded host, three times each way and in turn. Every answer was checked. Waits are in ms.

| Workload | Figure | On | Off |
|---|---|---|---|
| **Deputies:** `stalling-followers.toml`, with 12 nodes, 6 gateways and 3,600 bids a second | Readers' p99 | 127, 326, 187 | 285, 367, 385 |
| | Readers' longest | 298, 602, 582 | 444, 559, 676 |
| | Thousands of messages | 367, 314, 365 | 331, 329, 331 |
| **Deputies:** the same network, while two followers and two leaders are killed | Readers' p99 | 216, 136, 176 | 167, 163, 129 |
| **Tails:** the same kills | Readers' p99 | 216, 136, 176 | 153, 306, 221 |
| | Readers' longest | 339, 236, 313 | 258, 521, 298 |
| | Pages from tails, on the nodes that were left | 0, 0, 2 | |
| **Hubs:** `many-gateways.toml` with `--stay`, 100 gateways, 8,000 bids a second and links of 4,000 packets a second | Readers' median | 154, 105, 73 | 644, 806, 973 |
| | Readers' p99 | 1,127, 301, 257 | 1,713, 1,292, 3,222 |
| **Hubs:** the same with clients that move | Readers' median | 46, 24, 20 | 27, 33, 19 |
| | Parcels | 0, 0, 0 | |
| **Waves:** 10,000 sleeping namespaces are written within a second, beside 4,000 bids a second on 48 nodes | Readers' p99 | 3,285, 1,986, 1,461 | 3,744, 5,263, 3,373 |
| | The wave's own p99 | 3,170, 3,987, 2,847 | 3,443, 4,497, 2,955 |
| | Requests sent again | 13, 16, 13 | 17, 8,355, 8,748 |

In those 33 runs a leader handed over for its pauses twice, both times in a wave that nothing held back. No hub gave advice, which needs a second host.

## What the deletions cost

- **A follower's stall reaches its site again.** Deputies did win against planted stalls. In the simulator, a stall of 500 ms or more now costs its site about 460 ms, where it cost 125. Gateways still leave a follower that is silent, lags or keeps pausing.
- **A gap that its member has not published comes from the disk,** once the index has it. It still needs no batch and no round to a majority.
- **A leader whose machine pauses for tens of ms keeps the lead,** unless it is [held up for seconds](sick-leaders.md).
- **A hub that pauses keeps its visitors,** until they find it silent. Clients still take a hub's advice, which the protocol allows and 0.6.0 gives.

## Beside nodes of 0.6.0

Every message keeps its tag and its form. A gateway of 0.6.0 waits for nothing that it sends a deputy, so a member drops its copies, its requests for cover and the follow with which it stands by.
A member never says that its gateways may stand by, and reports the longest possible pauses, so a leader of 0.6.0 does not pick it as a steadier heir.

`workloads/roll.py` took 13 nodes from 0.6.0 to `55aaf54a`, back, on again and through the raise, under 4,000 bids a second from 8 gateways whose clients stayed. `most_gateways` was 1, so that members chose hubs, and followers were stopped 73 times for 150 ms.
Nodes of 0.6.0 copied 11,090 writes and took 1,433 pages from deputies. Nodes of the two releases carried 80,477 and 46,045 parcels. All 600,000 bids were saved, and the longest wait was 367 ms.

Nineteen plain rolls of seven nodes to that commit had no wait over 200 ms, and another ended when the host's disk filled up. **In one more, all bids waited 27 s** just after the last node had gone back to 0.6.0, and so did the roll itself. Every bid was saved.
That run's logs were not kept, and its cause is not known. A disk within the nodes' reserve would look the same, and this host's disk was full a quarter of an hour later.

## Wrong guesses

- **"Hubs on links and steering do one job."** Each serves clients that the other cannot. Where clients move, hubs on links have little to do, but a client of HTTP or one that stays has only them.
- **"Waves do not help, since bids still wait seconds beside one."** They wait longer without them, and gateways then send thousands of requests again.

## The patches

Each brings one mechanism back, with its tests and documents, when it is applied to the commit that deleted it.

| Patch | Applies to |
|---|---|
| [Tails](tails.patch) | `117b4b88` |
| [A hub's advice](advice-to-leave-a-hub.patch) | `13c0464a` |
| [The handover for pauses](handover-for-pauses.patch) | `f179452b` |
| [Deputies](deputies.patch) | `55aaf54a` |

The scripts that hold a stalled follower to the promises are in `crates/sim/tests/traps/stalled_followers.rs`.
