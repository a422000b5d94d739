# Power loss and partitions on separate machines

> The windows and deputies in these runs were replaced in 0.3.0 by [credit](credit.md) and by [members that face gateways](members-face-gateways.md).

## The problem

On one host, a killed process leaves its unflushed writes in the page cache, and a cut link is a proxy that holds bytes back. The loop devices of
[the outside check](outside-check.md) come closer, but freeze a node before they cut its power, and all nodes still share a kernel and a clock.
The first promise is about disks on different machines, so it was tried there.

## The set-up

Seven virtual machines (AMD EPYC) whose network runs through tunnels. Six, with 2 cores and 8 GiB, ran two nodes each, started by `workloads/machines.py`.
They belonged to five operators, one of which had two machines, so a committee of five had one member from each. Up to run 6, every machine founded the network for itself
from the twelve public cards, and all got the same ID. Later runs founded it once. The seventh, with 4 cores, ran both loads and both judges, and no fault touched it:

| Judge | Load |
|---|---|
| `outside/run --network ID --urls … --seconds 315 --rate 1000` | Its usual races, through the socket, HTTP, event streams, the command line, Python and TypeScript |
| `keelway bench load.toml --url … --seed 41 --check-all` | For 300 s: 5,000 bids a second from 20,000 keys with two readers, and 1,000 writes a second over 5,000 other namespaces |

A power loss kills a machine's programs without closing their connections, and drops what they wrote to the data disk and did not flush. It tears no block, and
the kernel stays up, so the restart notes were deleted before each start, as a reboot would. Nobody vouched for any node.

**The schedule** has three rounds of seven faults, about 12 s apart. In the third, disks are capped at 1,000 operations a second, so that more flushes are in flight.

| Fault | Lasts |
|---|---|
| The machine of the auction's leader loses power | 4 s |
| The operator with two machines loses both, about half a second apart | 4 s |
| All six lose power | 2 s |
| The leader's machine is cut off from the other five. Clients still reach it | 5 s |
| The same one way: twice it cannot send, and once it cannot hear | 5 s |
| A split: once in three parts with no majority, and twice in two | 4 s |
| A split that leaves a bare majority, so that only it has the latest writes. Then all six lose power | 4 s and 2 s |

Three seconds before a fault that aims at a leader, every committee is asked to hand over to that operator. A poll of `/v1/seats` shows who did lead.

**The control.** Beside the nodes, a process on each machine appends to two files twice a second, and flushes one of them.

## The runs

Every run is listed, but for one start that a mistake in the script's settings ended before any load. Speeds through tunnels vary, and so do the machines, so the waits say little about the product's speed.
Runs 7 to 9 shared a new set of machines of the same sizes, and runs 10 and 11 another. The load machine's cores were full up to run 6, but 57% idle in run 7, about 45% in runs 8 and 9, 12% in run 10 and 6% in run 11.
**Runs 10 and 11 are the last, on the final code of 0.2.0**, with the SDKs built from it. Each was started once.

| | Build | Faults | Outside check | `bench` |
|---|---|---|---|---|
| 1 | `577cf3c` or a little later | Two rounds, with no SDKs | **Failed**, and stopped before its verdict: the nodes came back without their settings | The same |
| 2 | The same, with `node.toml` flushed by hand | The schedule | 463,880 acknowledgements, no violation | 1,816,905 entries, no violation. **Exit 4**: 813 bids ended `unknown`, and p99 was 23.5 s |
| 3 | `272d18e` | All six lose power for 5 s, twice in 60 s | Not run | 300,000 bids, all saved, no violation. p99 10.8 s |
| 4 | `272d18e`, with committees of three, `dead_after` 4 s and a review every second | 26 at random, about 4 s apart: 12 losses of one machine, 3 of all, 11 partitions | 500,621 acknowledgements, 847 handovers, no violation | 1,817,003 entries, all saved, no violation. p99 3.6 s |
| 5 | With the window's fix, as in `c5275db` | The schedule | 467,303 acknowledgements, no violation | 1,817,003 entries, all saved, no violation. p99 16.7 s |
| 6 | `29934d1` | The schedule | 459,977 acknowledgements, no violation | 1,808,851 entries, no violation. **Exit 4**: 22,149 of 1,500,000 bids ended `unknown` |
| 7 | `effc5c6` | The schedule, with run 6's load and seed | 555,001 acknowledgements, no violation | 1,817,003 entries, all saved, no violation. p99 6.6 s, longest wait 12.6 s |
| 8 | `effc5c6` | The harder drill | 681,115 acknowledgements. **Failed**: 12 violations of `progress`, by a fault of the check | 1,817,003 entries, all saved, no violation. p99 7.2 s, longest wait 13.0 s |
| 9 | `effc5c6`, with the check mended | The harder drill | 672,702 acknowledgements, no violation | 1,817,003 entries, all saved, no violation. p99 7.1 s, longest wait 13.4 s |
| 10 | `013b9dd` | The schedule | 322,042 acknowledgements, no violation | 1,817,003 entries, all saved, no violation. p99 9.0 s, longest wait 13.2 s |
| 11 | `013b9dd` | The harder drill | 339,582 acknowledgements, no violation | 1,817,003 entries, all saved, no violation. p99 7.9 s, longest wait 15.0 s |

[The harder drill](../outside/apart/README.md) has five sites, and adds forgeries, trims and the hall, a private namespace with a reader on every node. It also hands every committee
to one machine while the last backlog drains. In run 9 the ten nodes on the other machines each counted about 1,590 `sealed_pages` after the last restart, so deputies were at work. In run 11 they counted 69 to 130.

In runs 10 and 11 the benchmark took 43 and 49 s to start, against 16 to 20 s in runs 7 to 9. The outside check's 315 s do not wait for it, so its load ended 23 and 19 s after the last restart, against 47 s in run 9.
It still covered every fault, but with only about 58% and 50% of the acknowledgements of runs 7 and 9.

In each of runs 2, 5 and 6 the unflushed control file was empty after 39 of 45 restarts of a machine, while the flushed one held 32 KB to 2.4 MB. In the other six it held
only about the first ten blocks, from before the disk was capped, which flushes it. In run 4 it was empty after all 30.
In each of runs 7 to 9 it was empty after 39 of 45, and otherwise held three or four blocks, while the flushed one held 45 to 741 KB. Runs 10 and 11 gave 39 of 45 too, with two to four blocks otherwise, against 45 to 1,053 KB.

In run 6, all 12 aimed faults hit the leader of the outside check's auction, and 10 hit the benchmark's too. The former paused for 4.1 to 5.7 s
when all machines lost power, for 6.5 s in the split with no majority, and for under 0.8 s in every other fault. In runs 7 and 9, all 12 hit both leaders.

## What they found

**No acknowledged write was lost.** Three other faults were found in the product, and one in the check.

**`node init` did not flush `node.toml`.** The first power loss came three minutes after it, and left all twelve files empty. An empty file is valid, so nodes
started on the default ports, where nobody looked for them. `strace` showed that the key, the card, the network file and profiles were all flushed, and only
this file was not. The simulator has no settings file, and the loop devices hold only the data folder. It is now replaced durably, and later runs did not flush it by hand,
but for run 4, which edits it.

**A gateway's window could starve.** After the last power loss of run 2, the slowest bids waited 20 to 35 s while the median fell to about 1 s, and they landed only when
the load ended. The leader had room. With a backlog, a window grew only while answers came within 10 ms of the fastest, and here they varied by more, so it stayed at 128 writes.
Run 3 tried to show this with the benchmark alone, and did not: each backlog was gone about 8 s after the restart. That made the explanation look doubtful, wrongly.
[Tidewell across three sites](across-sites.md) showed the same, and a larger least window cured it there. With that fix, run 5 saved every bid, though some still waited 27 s.

**An auction stayed behind after a power loss.** In run 6, the first six outages drained within about 30 s. After the seventh, the benchmark's auction took 3,000 to 5,000 bids
a second of the 5,000 offered, with median waits of up to 25 s, until the load ended 45 s later. Both auctions' leaders had landed on one 2-core machine. In that time the
leader got 424,000 requests, gave 447,000 "busy" answers, and accepted 288,000 writes. No other node gave more than 16 such answers. So it may have spent its time on retries.
`29934d1` differs from run 5 in turning away writes that have been queued for 1.5 s, but one run of each cannot tell that from where the leaders landed.
All 300,000 writes to the other namespaces were saved. About 14,000 of the `unknown` bids are in the log, as that outcome allows.

[The cause that was found](overload.md#backlogs-that-would-not-drain) was another: a backlog got only an equal share of each batch. `7963200` changed that, and run 7 repeated run 6 once.
Both auctions' leaders again landed on one machine after the last outage, and in runs 8 and 9 they were put on one. In run 10 they landed on one, and in run 11 were put there. Every bid was saved:

| After the last restart | Run 6 | Run 7 | Run 8 | Run 9 | Run 10 | Run 11 |
|---|---|---|---|---|---|---|
| The benchmark's auction was back at the offered rate after | Never | 9 s | 9 s | 11 s | 10 s | 12 s |
| Its highest rate meanwhile, in bids a second | About 5,000 | 17,395 | 21,494 | 22,759 | 19,815 | 21,405 |
| Its leader's "busy" answers | 447,000 | 0 | 0 | 15,218 | 3,135 | 4,472 |

The old build was not run on these machines, and the load machine of runs 7 to 9 had more to spare than run 6's. So the runs show that the drill passes, but not how much of that is the change's doing.

**The check's readers did not notice a power loss.** In run 8, each of the hall's twelve readers got its last page within 0.1 s of the first power loss of its node's machine, at 10, 22, 22.5 or 34 s.
They use the bare socket and sent nothing while they followed, so no reset ever came. On one host the kernel closes a killed node's connections, which had hidden this.
The command line, Python, TypeScript and event streams all followed the hall to its end. On that same network, two bare follows then sat through one power loss: the one that pinged ended, and the other
was still waiting after 20 s. The check now pings after 1 s of silence. It does not follow again unless the connection ends, so a node that only stops pushing is still caught.
[A review of that change](outside-check.md#the-ping-that-made-it-less-strict) upheld the diagnosis, but found two kinds of stall that a ping hides.

## What this does not show

No machine lost real mains power, no block was torn, and no disk's cache lied. The load was about 7,000 writes a second, not 40,000, and the clocks agreed.
The outside check judges `needs-majority` and `others-go-on` only for faults of its own, so here it would see such a failure only as a number that changed.
A reader follows again after each power loss, so a node that stops pushing is caught only if that begins after the last restart, and outlasts a ping.
