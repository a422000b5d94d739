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

## 0.3.0: members that face gateways

The check was brought up to date apart from the product's authors. This time its author did read the source of the new path, to learn what evidence there could be. It still shares no code.

**The old load would have missed the new path.** Followers forward writes only above 2,000 a second, and the auction took 1,800 and the hall 1,200. So both now get surges of 1,500 more, which pause for 2 s in every 9.

**Evidence that followers answered.** The check used to demand the deputies' counters. There were three ways to demand the like:

| Option | Verdict |
|---|---|
| The counter `pages_sent` | It counts a leader's pages too, and nearly every node leads something. No counter shows forwarded writes |
| Cut a gateway off from the leader, and see its writes saved | That shows the way round a fault, which a quiet committee takes too |
| Two different certificates for one batch | Chosen. A member makes one, so one of the two is a follower's. It needs no word from a node, and works on any network. It undercounts, since members often pick the same signers |

The short form first showed only 4 batches with ranges from a follower, which would have made CI fail by chance. With a reader that asks every node at once, it showed 34, and 24 on two cores.

**New in the load:** several owners, admins, rotation, deletion, retention and version 1 invitations. **New faults:** overload, full disks and clock jumps. A lying member is still left to the simulator.
A dropped entry cannot be read afterwards, so a deletion names its number, and a retention is set only once all entries are on record. Neither is therefore tested under a heavy load on its own namespace.
Twenty more faults are planted in records. On 0.2.0, `--faults kill,clocks` failed as it should: the auction closed a day early, with 37,492 refusals as `closed` and 104,063 as `expired` in all.
The first try at that hung, because the check sent an expiring change again for ever. It now reports that.

Every run on the new code but the short forms is listed, on release builds and one shared 32-core host. None was repeated after a failure, since none failed.

| Build | Flags | Load average | Seconds | Faults | Entries | Batches with a follower's receipts, of those in a busy second | Slowest recovery | Violations |
|---|---|---|---|---|---|---|---|---|
| `a9aef4e` | none, before the new load and faults | 18 to 77 | 538 | 34 | 1,021,382 | 1,324 of 20,573 | 16.7 s | 0 |
| `a9aef4e` | A trial of the new faults, at a third of the rate | about 60 | 99 | 5 | 74,495 | not busy | 6.8 s | 0 |
| `a9aef4e` | `--upgrade-from` 0.2.0, `--rounds 1` | about 55 | 387 | 25 | 710,451 | 453 of 7,485 | 9.2 s | 0 |
| `522f037` | none | up to 125 | 625 | 36 | 1,271,777 | 358 of 4,813 | 13.9 s | 0 |
| `522f037` | `--seed 2 --rounds 1 --nodes 9 --members 5 --power-cuts --clock-jumps` | up to 125 | 734 | 21 | 1,652,642 | 1,913 of 9,465 | 58.5 s | 0 |
| `f71023e` | The same | 28 to 91 | 413 | 21 | 967,373 | 3,717 of 20,358 | 20.8 s | 0 |
| `f71023e` | `--upgrade-from` 0.2.0, `--rounds 1` | 27 to 72 | 355 | 25 | 856,745 | 652 of 9,936 | 13.9 s | 0 |

The upgrades kept 0.2.0's command line and its Python and TypeScript clients running throughout, and both releases verified the exports. They ran on loopback, so they did not try the changelog's step for TLS.
Only the runs with no flags and the second upgrade kept their data on a real disk. The others kept it in memory, where a loop device still drops what was not flushed.

**The 58.5 s were close to the limit of 60.** Meanwhile the hall saved 1,200 to 1,650 writes a second, the command line's and TypeScript's readers stayed within a second of its end, and no node logged a catch-up.
The check's own nine readers share one Python process, which got its live pages 0.5 to 2 s late, and each fills its gaps one range at a time. So the likely cause is that process on a starved host. No run on a quiet host has confirmed it.

## 0.6.0: the new promises, and a rush that is held

A model that wrote none of the product listed what 0.6.0 newly promises, and held the record against that list. Four promises had no evidence at all, and the rush showed only its busiest second.

| Promise | Load or fault | Judged as | Planted in |
|---|---|---|---|
| A batch lands whole, and an ordered writer's gathered lines keep their order | `batches` | `whole-batches`, `in-order` | `test_batches.py` |
| Hubs, steering, relays, deputies and the readers' stream change no answer | `--hubs`, `--relays`, `hub`, `stutter`, `hall` | `saved-is-kept`, `gap-free`, `private`. The nodes' counters show that each was used | `test_planted.py` |
| A follow of the newest entry never goes back, and ends at the last | Event streams with `latest` | `gap-free`, `progress` | `test_planted.py` |
| An archive and the live log read as one, through recoveries | `--disasters` | `gap-free`, `told-of-loss` | `test_eras.py`, **new** |
| A group passes an entry only after its tries and with one true letter | `workers`, **new** | `dead-letters` | `test_features.py` |
| A lapsed ticket stops data and nothing else, and a renewal ends that | `tickets`, **new** | `lapsed-tickets`, `true-reasons`, `progress` | `test_features.py` |
| Neighbouring builds work together, and `ok-to-stop` is right | `roll`, `--roll-with`, **new** | `others-go-on`, and all the rest | `test_planted.py` |
| A withdrawal ends writes and reads, and no older grant or invitation undoes it | `withdrawals`, **new** | `withdrawn`, `authorised`, `private` | `test_withdrawals.py` |
| A replaced key has no seat | `rekey`, **new** outside recoveries | `replaced-keys` | `test_features.py` |

### Holding the rate

The rush's writers slept between bursts and kept 1.2 s of writes open, so every fault and every late thread lowered what they offered. They now keep a timetable and up to 5 s of writes open, and the next fault waits until they have made good.
The judge counts each write's first receipt. The links have a process for each node, the final log is read in stretches, and a write is parsed once less as it is signed.

| Host | Result |
|---|---|
| Shared, at a load average of 60 to 200 on 32 cores, three times | Not held. Receipts took 0.7 s and more, and at best about 30,000 a second were saved. No other promise broke in the run that was judged, with 2.1 million entries |
| Quiet, 32 AMD EPYC cores without IFMA, at `a25939e7` | **Held:** 40,045 a second over the 25 s of a freeze, a power cut, a kill, a cut, and a roll with a raise. The fewest in the second before a fault were 39,807. The load took about 18 cores, and the whole run 147 s |
| The same, at `b560d9e0`, with withdrawals, and a roll to the same build | **Held, with no violation:** 40,068 a second over 22 s, and at least 39,326 before each fault. It judged 1,094,869 entries in 135 s. Deputies copied 31,059 writes |

The command is `outside/run --rush 40000 --rate 300 --rounds 1 --hold 1 --nodes 5 --sdks= --sideshows batches,withdrawals,tickets,workers --power-cuts --faults kill,freeze,cut,reboot --roll-with BINARY --seed 40`. On that host and build, `--relays --nodes 12` passed too, with its readers level within 0.8 s of each fault.

The run at `a25939e7` reported one lost write, which was the check's mistake. A new part of the load signed a creation afresh after `unknown`, and the repeat was told 1, as the guarantees say. The load now sends the same bytes, and the judge is unchanged.

A roll between two real builds, `d00066b1` and `28129d9b`, passed on the shared host at 300 writes a second, with a replaced key and the raise that allows withdrawals.
There, at a load average of 150 to 200, `--relays --nodes 12` still [left readers behind](bugs/heavy-readers-stay-behind.md) on `28129d9b`, but the check's own readers were starved too. `readers-hold-up-writes`, on one core with 16 busy loops, failed two runs of three, after 2.8 and 3.7 s. Neither is steady enough for the list of expected failures.

### What was found

| Find | Outcome |
|---|---|
| The proxy kept the usual soft limit of 1,024 open files, so that many kept connections left `/livez` unanswered | Fixed |
| It hung up unannounced after an answer that came before the body was read, and the caller lost its next call | Fixed |
| Two of its codes differed from those of HTTP, which its page names | Fixed |
| Workers with different keys each write a letter for one entry, and an entry can be both taken and lettered | The manual had promised more, and now says so. A group has since come to note what it gives up, and the judge now fails an entry that is both, unless the claim under which it was taken ended with that batch and a later one rejected it |
| A recovery that cuts a batch leaves readers with its first entries, which a retry delivers again | Now among the limits. A second recovery, before or after the retry, keeps the batch in one place |
| Any guest could `leave`, and so make a log unreadable to clients of 0.5.0 | It now takes a setting. It never reached `main` |
| A key whose role had been given back was turned away while it still sent its invitation | Fixed before it reached `main` |
| An app's grant that raced its withdrawal left the role in the lots for good, in 17 of 37 tries | The same. The script is `app-grant-outlives-later-withdrawal` |

Withdrawals then held in 60 random histories of an app whose grants, withdrawals, sweeps and creations raced, and in 32 that went through two recoveries with catalog and lots of different ages.
The proxy still keeps idle connections for ever, so 4,096 of them shut out a health probe.

### A second reading of the tests

- The judge's allowance for a node that a raise has left behind needs both the stewards' raise and the older build, so a feature that fails to wait is still caught.
- Scripts that went from `needs` to `needs_beside` still run with every rule, and still fail without theirs.
- Twenty-five rules lost their switches or were deleted. The scripts that remain demand what they did, but nothing shows any more that they would notice. All of those rules guarded speed, fairness or the old pins.
- Two scripts in `uplinks.rs` had been given other workloads, so that a rule would matter. They now also run as they were.
- The restores' operators vouched after any change of a key, which could have hidden a stall. They now vouch only while a former key still has a seat or an address.

## Links that lose packets

The proxies end each connection, so the nodes' kernels never saw a loss, a distance or a cut, and no [braid](braids.md) ever had a second strand. With `--lossy` the links carry packets instead.
