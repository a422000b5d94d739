# Checking the promises from outside

> The deputies and sealed pages that these runs counted were [removed in 0.3.0](members-face-gateways.md).

## The problem

The simulator and the benchmarks share one checker, and that checker shares the product's formats. A mistake common to them would pass every test.
So `outside/` was written from the four promises, the docs, the vectors and `--help`, with no sight of the source. It is in Python, so nothing can be linked by accident.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which client carries the load | A bare socket client of its own: one request to one node | The SDKs retry, drop stale heads and hide repeats, so they would mask what a node said. They run beside it, as subjects |
| When proofs are checked | Afterwards, from the record | Checking while loading slows the load, and a record could not be judged again or have faults planted in it |
| How order is judged | Against the final log, with the times of all clients on one clock | A search for a linearisation is needless when every entry has a number |
| How fresh a head must be | As new as anything that **any** client had been told | The promise is only that one client never goes back. The stronger rule holds, so it is checked |
| How links are cut | A proxy at each node's roster address, which holds bytes back | Network namespaces need rights that CI lacks |
| What passes | No violation, and some evidence of each kind | A client that never connected breaks no promise |

## Does it catch anything?

- Forty faults are planted in records, at least one for each kind of violation that the judge finds. Each must be reported as exactly the promise that it breaks.
- `--faults rollback` plants one in a real network: all disks go back two seconds, with their restart notes. One run gave 10,299 violations of six kinds,
  among them 3,119 acknowledgements of writes that were gone, and batches certified with two roots.
- With `fdatasync` made to do nothing, by a preloaded library, one blackout under `--power-cuts` left all three nodes refusing their data folders, and the run failed.
  So the loop devices do drop what was not flushed.
- On a build from before self-repair, `wipe` never ended: the node did not get its seats back.

## The runs

All on one 32-core host that other work kept busy, at times at a load above 100, and on builds that were still changing. The load offered is 3,000 writes a second,
and less lands, since some committee is nearly always failing. Only runs with every client working are listed.

| Flags | Faults | Entries in the final logs | Seconds | Violations |
|---|---|---|---|---|
| none | 30 | 331,400, with 64,378 certificates and 175 handovers | 194 | 0 |
| `--seed 2 --rounds 1`, with 12 kinds of fault | 12 | 120,857 | 129 | 0 |
| `--seed 4 --rounds 1 --nodes 9 --members 5` | 15 | not noted; 142,437 acknowledgements | 124 | 0 |
| `--seed 11 --power-cuts --rounds 4 --hold 1 --faults blackout,reboot,vouch,storm,restore`, a release build | 20 | 205,460 | 125 | 0 |
| `--seed 2 --power-cuts` | 11 | | 234 | Failed: see SIGHUP below |
| `--seed 2 --power-cuts --rounds 1` | 15 | 171,202 | 104 | 0 |

`--power-cuts` is weaker than losing a machine: a node is frozen first, so a flush that has begun always ends, and no block is torn.
The runs with `--network` have [a page of their own](separate-machines.md).

## What the runs found

No broken promise in the product.

The formats page was enough. The first client written from it had its writes saved, and verified every page, certificate and handover, with no correction.

| Seen | Cause |
|---|---|
| A node sent a second verdict under a tag that it had answered | Nothing promises one. The check had assumed it, and now judges every verdict that comes |
| The command line had no network | The check gave `profile add` several `--node` flags. It takes one a call, as its page shows |
| A wiped node takes 14 to 16 s to regain its seats, against under 2 s to recover from other faults | Measured with the default review every 10 s. The check now reviews every second |
| The short form in CI failed once, with no violation but no page read just before a token expired | Of its two expiries, one fell in a fault of the hall and one after the load. Expiry now comes first in each cycle, so one falls before any fault |
| On separate machines, all twelve of the hall's readers stopped | [They never pinged](separate-machines.md#what-they-found), so they waited on connections to machines that had lost power |
| Two frozen nodes died of SIGHUP, and the run failed with 759,607 violations | The run was in the background, and its shell exited just then. A frozen `sleep` dies the same way. Their committees never came back, so the final logs were not read, and all that was recorded counted as lost. Read `no-crash` and `progress` first |

## The ping that made it less strict

`a5a9c8e` changed the check after it had failed, in [run 8 on separate machines](separate-machines.md#what-they-found). The change was then reviewed apart from its author, with no sight of the product's source.

**The diagnosis was right.** In that run's record, the twelve readers got their last pages in pairs, by machine, at 10.04, 22.05 to 22.06, 22.55 and 34.07 s: each machine's first power loss. A reader that sends nothing cannot learn of that,
and no node could have told it. The formats page did not then tell clients to ping. It does now.

**The changed check was not as strict as before.** `tests/test_follow.py` has a mock node that sends a follow's first page, and then nothing unasked:

| When it is pinged, the node | Without pings | With pings |
|---|---|---|
| Answers, and pushes nothing | The reader stalls, which is reported | The same |
| Wakes, and pushes what it had held | The reader stalls | It goes on |
| Closes the connection | The reader stalls | The follow ends, and the hall's reader starts another |

A client that pings, as it should, would get past the last two as well. But a lost wake-up is worth finding, and one host needs no ping. So the check now pings only with `--network`,
where it cannot do without, and is otherwise as strict as it was. The runs on `013b9dd` below had no pings, so the product does not depend on them there.

## The last runs

`outside/run` on `a9a7fb0`: seed 1, 178 s, 382,130 acknowledgements through five kinds of client, and no violation.
On the same commit, simulator seeds 100,000 to 119,999 all passed.

`outside/run` on the release build of `29934d1`, run once: seed 1, 179 s, 30 faults, 394,253 acknowledgements through five kinds of client,
354,706 entries, 235 handovers, and no violation. [On separate machines](separate-machines.md) the same build broke no promise either, but 1.5% of the benchmark's bids got no verdict.

`outside/run` on the release build of `effc5c6`, run once: seed 1, 246 s, 34 faults, 664,692 acknowledgements through five kinds of client, 587,916 entries, 195 handovers, and no violation.
The nodes counted 44,915 sealed pages and 265 referred ranges, so deputies were at work. On separate machines that build passed the drill, with every bid saved.
It passed the harder drill at the second try, once the check's readers pinged. The run on one host came before that change to the check.

**These runs were on the final code:** the release build of `013b9dd`, which is 0.2.0, with the SDKs built from it. Each was started once, with seed 1.

| Flags | Seconds | Faults | Acknowledgements | Entries | Handovers | Sealed pages | Violations |
|---|---|---|---|---|---|---|---|
| none | 268 | 34 | 662,516 | 582,249 | 170 | 44,141 | 0 |
| `--upgrade-from` the release build of 0.1.0, `--rounds 1` | 147 | 17 | 352,863 | 315,195 | 103 | 4,614 | 0 |

After every fault of those two runs, the network was whole again within 1.5 s. The upgrade ran the clients of 0.2.0, so it shows nothing about those of 0.1.0, or about going back.
[On separate machines](separate-machines.md#the-runs) the same build passed both drills at the first try, with every bid saved.

`outside/run` ran again on that build, once, after `d262cd0` put the expiry first: seed 1, 332 s, 34 faults, 722,970 acknowledgements, 637,653 entries, 184 handovers,
1,749 pages read just before a token expired, no violation, and the network whole again within 4.1 s of every fault.
A review apart from that change's author found its diagnosis right: in the failed run the hall gained no entry in the last 0.9 s of either token, and its readers had been given the newest one.
It also found that the expiry before the faults could now supply the evidence alone. So a run of two rounds or more must now show one among the faults too. The short form in CI need not.

**The last run** had that rule, on the same build: seed 1, 296 s, 34 faults, 675,648 acknowledgements, 594,229 entries, 168 handovers, 2,512 pages read just before a token expired once faults had begun, and no violation.
