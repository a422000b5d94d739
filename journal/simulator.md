# The simulator

## The problem

The promises break, if they do, when several rare things meet: a crash between a send and a flush, during a move, with one disk restored. Real processes
reach such states seldom and never twice. So the node, the client and the store are state machines with no I/O, and one thread runs them all from a seed.

## Decisions

**Short, dense runs.** A seed makes about 90 requests and meets about 16 faults. Signatures are valid Ed25519, so a damaged one really fails. [Below](#making-a-seed-cheap) is how they came to cost little.

**Connections, not datagrams.** The node relies on a contract: messages arrive in order, or both ends hear that the link broke. A simulator that dropped single messages would
report bugs that cannot happen, and miss those that come from the two ends hearing at different times. Bug 3 below is one of those.

**Each seed leaves most things out.** It zeroes a random 20 to 80% of the kinds of fault and a quarter of the kinds of request, and shrinks a random part of the limits. Bugs 4, 7, 8
and 9 needed a limit far from its default.

**All clients are one client to the checker.** The promise is only that one client's view never goes back. But every answer comes from a head certified after its question, so the stronger
check is free, and it is the one that would see a stale leader.

**Verdicts are checked as they leave the node,** whether or not a client hears them, against a copy of every byte that each disk has made durable. A node that answers before its flush
is caught in 120 of 200 seeds, with no need for a power cut at the right moment.

**Only a fixed minority loses data.** Letting any node be restored once the last one has caught up would be stronger, but the simulator would have to know what "caught up" means, which is the thing under test.

**The hooks stay out of the real node.** Cargo unifies features across a workspace, so a simulator that simply turned on `keelway-marks/sim` would put removable rules into `cargo build --release`.
The whole crate is therefore behind a feature that is off by default.

## Wrong guesses

- **That the first runs would fail.** The first 300 seeds passed on a node that had never run, and 9 of the first 5,000 failed. Most bugs are of liveness.
  The first seed to lose an entry with all rules in place came after more than 100,000 (bug 25).
- **That healing everything is the hard test of progress.** It is the easy one: a returning node shakes the others loose. Leaving a minority down for good found six bugs (15 to 20) in code where the last 40,000 seeds had found one.
- **That the simulator's driver was like the real one.** It named a session after its connection, so no number was ever used twice. The real driver starts again from 0. That hid bug 22,
  which 8 of 8,000 seeds then showed, against 1 before.
- **That a check gives the same verdict after a restart.** Raft's contract demanded it, but a restart is just when the build changes (bug 25).
- **That random faults would test the restart gate.** With the gate removed, 1 seed in 200 failed. See below.

## Making a seed cheap

A million seeds would have taken 20 core-hours. `perf` put nearly half of a seed in signatures, and the rest was spread thin.

| Step | CPU time for a seed | Same runs? |
|---|---|---|
| At first | 75 ms | |
| A signature that the run saw made is not checked again. Also `mimalloc`, a heap for the agenda and a quicker hash of the trace | 43 ms | Yes: the same 4,412,366 events |
| Whole-program optimisation, for this processor | 33 ms | Yes |
| Liars, crowds and tickets were added, and the host was busier | 47 ms | No: a tenth more events |
| Signing with a nonce of 1 | 28 ms | Other signature bytes |

Each figure is user and system time over 200 to 400 seeds, run once, on an EPYC host that was busy with other work.

Remembering the results of checks would still have left one check for each signature. Noting a signature as it is made leaves none. The risk is a signer and a verifier that disagree, so one seed in 100 checks
everything, and a test demands the same trace both ways. A made-up scheme would have been as quick, but then no seed would run the real verifier.

## Reaching every mark

The first 25,000 seeds missed twelve marks.

| Mark | What it took |
|---|---|
| `raft.implausible_message`, `raft.malformed_append`, `raft.append_contradicts_commit` | A leader that sends a false append ahead of a true one |
| `core.relay_lied`, `core.relay_full` | Relays that flip bits, a follower at every node, and up to six spare nodes |
| `protocol.fork` | After the judgment, the members' keys sign a second history for one new client |
| `raft.backlog_full` | The 16 MiB in flight became a setting, which seeds shrink. Flow control had never run on whole nodes |
| `core.over_quota`, `core.retired_node_forgotten` | Tickets in 15% of seeds, and operators who write to the roster |
| `core.namespace_contended` | More seeds: 4 in 160,000. The mark also moved to where contention is found, so it covers catch-up too |
| `store.growth_repeated`, `store.growth_overlaps` | Unreachable, and now an error. A growth comes only from a tip, and a tip is loaded only once the index holds all that was applied, so it always starts at the index's next entry |

`protocol.lie` had been reached by 11 of 40,000 seeds in which no gateway lied. It went unreached once bug 22 was fixed, and now gateways flip bits. A mark that is reached too easily deserves a look as well.

## How sharp it is

A rule was removed, and seeds 0 to 199 were run. The first column is the first version. The second adds faults that spring on elections, births and catch-up, the minority that stays down, and one planned
sequence: strand a member, let it miss writes, then restore the victims and leave them alone with it.

| Rule removed | Seeds that failed, first | Later |
|---|---|---|
| `core.flush_before_answer` | 120 | 123 |
| `core.old_ids_are_looked_up` | 114 | 112 |
| `core.policy_at_tip` | 80 | 74 |
| `raft.every_member_is_a_quorum` | 44 | 51 |
| `core.carve_at_tip` | 14 | 13 |
| `raft.restart_gate` | 1 | 8 |
| `store.note_counts_flushes` | 1 | 2 |
| `core.tombstones` | 0 | 0 |
| `raft.joint_needs_both_halves` | 0 | 0 |
| `raft.vote_counts_unchecked_tail` | 0 | 0 |

The first version was run against all 63 rules of the time, and 200 seeds noticed 27. Some of the others guard against lying nodes, or have a second guard behind them.

Random runs are weak on the rules that need four or five exact steps. That is why every trap has a [script](traps.md), and why the model exists.

## Bugs found

A seed is that of the build in which it failed, and tells another story today. Each cause was read from the trace and fixed. A fix also changes the run, so the
evidence that it holds is the later sweeps and a script. Those of 2, 4, 8, 16, 17 and 21 have no rule to remove, and the rest are seen to fail without theirs.

| | Seed | Where | What was seen | Cause |
|---|---|---|---|---|
| 1 | 477 | protocol | A client called an honest node a liar | The answer to a query's first sending met its second, and was older than the second's floor |
| 2 | 2829 | core, protocol | **A reader got entries after losing its right** | Its connection also followed as another key, and live pages went to every follow on it |
| 3 | 4684 | core | A follower got nothing more | The gateway saw a link break and followed again. The leader saw it 60 ms later, and dropped the new follow |
| 4 | 7838 | core | Reads and writes were "busy" for ever | Open follows had used up the connection's room |
| 5 | 1681 | core | One faulty leader stopped a healthy majority | Its rejected batch made its log the longest, so it won every election |
| 6 | 1127 | protocol | A follower stayed behind | The fix for 2 ignored a live page that overtook its grant |
| 7 | 5829 | core | A namespace took no more writes | A write needed two IDs from disk, and a sweep dropped each while the other was fetched |
| 8 | 571 | core | A large namespace never woke | It fell asleep while its leader waited for the followers to load it |
| 9 | 294 | core | A node spun | With no disk reserve, it measured free space without pause |
| 10 | 6316 | core | **A member lacked a namespace that it was to order** | Catch-up skipped a child whose birth was pending, under a later child that was settled |
| 11 | 4516 | core | A member never caught up | It followed a leader that had left the committee but answered pings |
| 12 | 16132 | core | A node never joined a child | It had been removed from the parent and not told, and waited for the parent to make the child |
| 13 | 12018 | core | As 11 | The former leader's resignation was dropped as a stranger's |
| 14 | script | core | A healthy child could not be found while its parent was down | Gateways asked only after committees that they knew (trap 31) |
| 15 | 986 | core | A committee stopped | Its leader's signature checks or reads hung, and it answered pings |
| 16 | 35420 | raft | A committee stopped | An idle leader went deaf. Its probes were signs of life, and it had nothing to commit, so it never stepped down |
| 17 | 33233 | raft | A hung leader never handed over | It chose the same deaf member each time |
| 18 | 24004 | raft | A follower never got the entries that it lacked | Its empty answers, caused by the fix for 12, kept resetting the leader's timer |
| 19 | 35131 | core | **A child's birth was lost for good** | After a restart, its record was replayed before the parent's own birth, failed to check, and was dropped |
| 20 | 20139 | core | Gateways never found the new leader | The old one's intake was full, so it answered "busy" and not "ask another" |
| 21 | 4382 | core | As 16 | The deaf leader's other talk counted as life, so a ping that it never answered never timed out |
| 22 | 5847 | core | **A client got the answer to another's query, which could be a private page** | Its gateway had restarted and used the same session number and tag, and the leader answered late. Peers now know a session by a number that is masked at each start |
| 23 | 229427 | raft | A committee stopped | A member stayed with a leader that had given way unheard and left, and denied every pre-vote. It now asks its leader whenever a colleague has none |
| 24 | 4011, 231152 | core | A committee stopped | A restarted newcomer's handovers were only in its unapplied tail, so a member that had missed the move took it for a stranger |
| 25 | 8590, 282478 | core | **An acknowledged write was lost** | A member restarted as a faulty build, rejected a batch that it had acknowledged, cut it, and voted with the shorter log |
| 26 | 311418 | core | A committee stopped | A member had copied a trim's effect but not the trim. It refused to catch up from a new leader, which needed it to commit that trim |
| 27 | 473267 | protocol | A follow never started | Its gateway kept the answer back. The client watched the lowest tag for a stall, not the longest wait, and audits of older follows kept resetting that |
| 28 | 500744 | protocol | **A reader got entries after losing its right** | As 2, by another way. Its grant waited in the client for a charter, was overtaken by the notice that it had lapsed, and then passed for a new one |
| 29 | 488748 | core | A follower stayed one entry behind until its audit | A relay's page overtook the leader's grant, and the gateway then took the pulse for old news |
| 30 | 535429 | core | A member never caught up | A leader was deposed in the turn in which it made an offer, and put the new term on it. The member then ignored that term's real leader |
| 31 | 603570 | core | A voter had no replica | A new aim waited for room in a batch while the old move removed a member that it named. The member came back under the number that it had just given up |
| 32 | 625499 | core | A child never took a write | Its leader had left the parent before the birth was recorded, and waited for that record. It now asks the gateway that sends it a request |
| 33 | 754360 | core | A node rejected an honest batch, which pages an operator | It restarted in mid catch-up, and judged its own stale tail against the history that had replaced it. Such a tail now waits to be replaced |
| 34 | 861474 | store | **A node deleted a segment that held live data** | A power cut had left an empty one beyond the annex's end. The cleaner, newly made to remove segments over many steps, listed it, and the annex then grew into it |
| 35 | 945402 | core | As 11 | The leader had come back with a new disk. It answered pings, and dropped what was sent to its old self. It now resigns for that self |
| 36 | 10722137 | core | A committee stopped | [Below](#where-it-stands) |
| 37 | 30019422 | core | Seats moved for ever | Six leaders all moved a seat to the emptiest node, and then all moved it back. [They now draw lots](self-repair.md#where-to-go) |
| 38 | 30071314, 30087397 | core | A write timed out beside a healthy majority | Two gateways' checks hung and they answered pings, while the client gave each slow node twice as long as the last. Such a node now closes its sessions |
| 39 | 30098969 | core | As 37 | A leader that could not read the roster kept seating drained nodes, and the moves kept its reads failing. A drained node now declines for itself |
| 40 | 30190931 | core | A client called an honest node a liar | New members sign before their charter is on record. Three `Locate`s in a row fell in that gap, and the TypeScript client asks only once. The answer now waits for the record |
| 41 | 30409787 and three more | node | A follower stayed behind until its audit | A full queue kept each namespace's last page, and the last was a pulse with an older head. It now keeps the largest |
| 42 | 30868240 | core | As 41 | A gateway stopped fetching a long chain at a part that it had just learned some other way, and never heard of the carve-out at its end |

Bug 41 has a unit test and no script, since the simulator has its own copy of that rule. Bug 42 has only its seed, which fails on `3a2527d`.

Two of the fixes made bugs of their own (6 and 18), and the next sweeps found both.

**Bug 25 had three possible fixes.** Keeping the rejected batch in the log, unchecked, is safe, but a committee whose members all hold a bad batch could then never elect. Writing down what has been checked needs a second flush before
each acknowledgement. The third is to see that such a member is a restored disk: it deletes its restart note and stops, and cuts the batch at its next start, gated. That costs a restart in a case that already pages an operator.
Nobody may vouch for such a node, and the simulator no longer does.

**Three seeds that once failed in CI** do so on commit `fca2bdc`. In 6305 and 7085 a node stopped just after it was vouched for, on a flush that had failed before the healing, and the simulator did not vouch again. `d80ea48` mended that.
In 7415 the idle network kept flushing, in a run that sets a retention by age, which is meant to keep log time moving. `215790e` allowed for that, though the seed had by then become another story, so this cause is likely and not shown.

## Where it stands

Each range ran on the commit named, and a fix was followed by fresh seeds.

| Seeds | Commit | Failed |
|---|---|---|
| 100,000 to 140,000 | `f8ec456` | 0 |
| 200,000 to 360,000 | `8dd8842` | 5: bugs 23 (twice), 24, 25 and 26 |
| 400,000 to 420,000, and 440,000 to 520,000 | `892c748` | 7: bugs 27, 28 and 29, and four followers of lying gateways |
| 520,000 to 600,000 | `8558de8` | 2: bugs 28 and 30 |
| 600,000 to 680,000 | `f111496` | 2: bugs 31 and 32 |
| 680,000 to 760,000 | `577cf3c` | 2: bug 33, and rot that the judge read before the node did |
| 760,000 to 840,000 | `96aa5ab` | 1: a leader busy with abandoned copies, below |
| 840,000 to 960,000 | `e36dbd7` | 2: bugs 34 and 35 |
| 960,000 to 1,040,000 | `52d3909` | 0 |
| 1,040,000 to 1,560,000 | `88f0a1f` | 0 |
| 10,000,000 to 11,005,000 | `577cf3c` | 21: eleven with the symptoms of bug 33, and ten without progress |
| 10,000,000 to 11,005,000 | `29934d1` | 1: bug 36 |
| 30,000,000 to 30,100,000 | `effc5c6` | 3: bugs 37 and 38 |
| 30,000,000 to 30,400,000 | `e3b4913` | 2: bugs 39 and 40 |
| 30,400,000 to 30,900,000 | `3a2527d` | 5: bugs 41 and 42 |
| **31,000,000 to 31,680,000** | **`013b9dd`** | **0** |

The last run had 11.3 million faults and 31.5 million entries, and reached every mark but `raft.dispute_won`, which only bug 36's script does. None of bugs 37 to 42 lost data or gave a wrong answer.
Bugs 37 to 40 were there when a million seeds passed on `29934d1`, and 37 takes only a short script. The plans have since gained shared sites, long chains and deputies. So a clean sweep speaks only for the plans that it draws.

On `29934d1` 1,004,999 seeds passed, with 16.7 million faults and 46 million entries, and together they reach all 114 marks. It took twelve 8-core machines about ten minutes.
Twenty of the 21 earlier failures passed again after other fixes had changed their stories, so only their symptoms tie them to a cause.

**Twice the judge was wrong.** A gateway that spoils the end of a follow has withheld it, and the client's cure is its audit, which takes longer than the minute that the judge allowed. Two of those four seeds were read, and the other two
only seen to have a lying gateway. And the judge's own look at a disk took a flipped bit for a missing log.

**A leader busy with abandoned copies** (795197 on `96aa5ab`, 10466273 on `c5275db`). Shrunken limits let a leader take 7 to 70 writes a second. Clients gave up and sent their writes again, and the leader
judged every copy in turn, so a fresh write waited for half a minute or for ever. A leader now answers "busy" to what it has not reached in half the time that a gateway waits.

**Bug 36: the wait of bug 33 could last for ever** (10722137 on `29934d1`). A leader made an invalid batch, and then every member lost power. It came back as an honest build with the longest log, and took its
tail for one that catch-up had overtaken. All were gated, so an election needed its vote, and it neither gave that nor stood. Nothing was lost.

A time limit on the wait would have been short to write, but a node that had done nothing wrong would then stop itself whenever its colleagues were away for long. The exact question is whether the tail holds all that
is committed, and Raft can answer that: it does if a leader has the same entry, or if a quorum would vote for it. So a member in that state now asks for pre-votes though it cannot stand, and rejects the batch if it gets them.
