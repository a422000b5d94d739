# What a lone write costs a member's disk

**Many writes share an update of the index, and a lone write's commit and head share its second flush. Leaving that flush out was built, measured and [undone](#why-the-second-flush-is-back).**

## The problem

With 1,200 nodes on 15 machines, 5,000 quiet writes a second took 47 cores. The profile was flat: each wake-up of a thread cost about 250 µs there, whatever it did, since every cache was cold.
On five members a lone write took ten flushes, three to five updates of the index, and a timer before each second flush. The end of each was a turn.

The floor is one flush for each member, since a member must hold the batch before it signs. Nothing else needs a thread or a timer of its own.

The second flush held the commit and the head. It narrowed what a lone survivor [leaves in doubt](bugs/recovery-omits-last-half-second.md), and let a restart apply the batch with no leader. The update came early only to prove the head in time for that flush.

## The three changes

The second and the third are kept.

The simulator's counts are for 200 writes, 100 ms apart, on five members. Each row takes one change away from the whole.

| | Flushes | Jobs on the index |
|---|--:|--:|
| All three changes | **1,062** | **170** |
| Without: the commit is written plainly, and waits up to 500 ms for a flush to ride on | 2,000 | 170 |
| Without: the head goes into the journal unchecked, and needs no update | 1,664 | 471 |
| Without: an update of a little data waits for the next checkpoint | 1,334 | 511 |

These are for each write on real processes, one run each. The 30 nodes shared four cores of a crowded host, and each was a member for 20 writes a second.

| | Flushes | Jobs on the index | Turns | Processor time |
|---|--:|--:|--:|--:|
| 30 nodes, before | 9.73 | 2.84 | 45.1 | 9.1 ms |
| 30 nodes, with the three changes alone | 5.05 | 0.13 | 34.3 | 6.4 ms |
| 1,200 nodes on 15 machines, before | 7.8 | 3.1 | 43.5 | |
| The same, with the changes to messages and loads too | 4.4 | 0.15 | 27 | |

On the 30 nodes, the storage's timers then fired 0.05 times a write, and those that put namespaces to sleep never did. Up to 512 namespaces now wait for some other turn to fall asleep, where it was 64.
A plain write took 23 µs and no sleep. A flush took 170 µs of its thread, and three sleeps.

**The plain write** holds the very bytes that the next flush writes again, at the same place. So nothing waits for it, it needs no turn at its end, and it runs on the thread that has the turn. If one takes 10 ms, another thread makes them for 10 s.
A disk that hangs inside such a write stops the node's turns, and its peers then take it for frozen.

**The unchecked head** has its signers' keys beside it. A start or a backup checks them when it reads the record. Otherwise the update does, for all its certificates together.

**A resting node's first four updates stay prompt.** That costs little, and its namespaces sleep, and a hung index shows, as soon as before.

I also trimmed work that every turn or flush repeated: the deadline was computed twice, the watchdog walked trees, each flush formatted its note's name, and a load read its summary twice. The profile gave the last three up to 3.7% together. Their gain is below what this host can measure.

## Which commits could wait

A power cut can take a commit that is not flushed. The batch is then that member's unsettled tail, which a recovery [withholds until the resumption](withheld-entries.md). So a commit waits only where the tail is sure to come back.

| It keeps its flush if | Because |
|---|---|
| The last checkpoint does not show version 13 | A backup of that folder notes no tail |
| The batch changes a policy, has an operation other than a known ticket, or is the roster's | A tail may end at a change, and holds no operation. The roster has none |
| The unapplied batches weigh over 64 KiB | A tail ends at 4 MiB |
| The namespace has had a trim or a retention | It may forget IDs while it is frozen, and the resumption then takes the write for a possible repeat |
| The namespace had another entry within 100 ms | It mostly has live readers, who would have to undo the entry and read it again |
| The node makes 150 flushes a second, or one took half a second | Another flush comes soon, or the watchdog needs a fresh flush time |

**The price.** If the power fails within half a second of a lone write, and the committee is then recovered from that member alone, the frozen log and an export from that backup lack the write until the owners resume. That time was about 5 ms.

## Why the second flush is back

The late flush passed the model and 6,000 storms, and a tester's 23 power cuts lost nothing. But it widened what a recovery can drop, from about 5 ms before a power cut to 500.

A node's holdings leave out what it does not know to be committed. So an earlier backup passes for a survivor's own if it lacks only the tail, and `recover apply` compares only holdings. The write is then merely archived.
A rule that had the plan ask for such a survivor's backup asked without end in 2 of 2,000 restores. Once it also took any backup under ten minutes old, it no longer closed the gap, and two further restores still stalled.

So [the patch](late-commit-flush.patch) is kept only here. Holdings [now cover tails](bugs/earlier-backup-hides-survivors-tail.md), which closes the 5 ms that were left, and would let it return.
With the flush back, `lone-write-costs-too-much` counts 10.0 flushes and 37.1 turns, where it counted 6.5 and 33.5. A calm follower flushes as soon as it has both the commit and the head, with no timer between.

## Do checkpoints cause the auction's slow flushes?

A follower's flush had taken 66 to 131 ms at the p99 in the spike. A patched build logged each operation on a file, and how long its thread had waited for a processor.
It ran once, with five members and 40,000 bids a second for 30 s, on four cores of a host whose load was over 100. It has not run on separate machines.

| One member's flushes | Count | p99, ms | Over 8 ms |
|---|--:|--:|--:|
| All | 2,066 | 24.7 | 212 |
| Those that began over 4 ms after the start of any member's checkpoint, merge, new segment, reservation or removal | 1,832 | 23.2 | 167 |
| Those that began with its own reservation of space | 89 | 37.5 | 23 |

The slow ones took 3,232 ms together, of which 2,280 were a wait for a processor. **So on that host the tail is the processors', and not our own work on the disk.** A flush sleeps three times, and waits for a processor after each.
The flushes that reserve space are slow more often, but a large flush is also likelier to be one of those, and the reservation itself took 3 ms at the p99. I changed nothing for this.

## Options that were not kept

| Option | Verdict |
|---|---|
| Let the commit wait, and write nothing | A killed process would lose what 23 µs can keep |
| Keep the commit in the restart note's memory file system | It never waits for a disk. But a copy of a killed node's folder, or a container with new notes, would lack it |
| Have the journal's thread make the plain write | It is a wake-up, and so saves little over a flush |
| Check the certificate as it comes, and use the old record | Three signatures on each follower, one at a time and cold |
| Zeros ahead of the journal, or `O_DIRECT` | 3.0 sleeps and 160 to 177 µs a flush, against 3.2 and 170. The three are the data, the device's cache and, as I read ext4 without a journal, the inode's time of change |
| Let every small update wait for the checkpoint | It saves four updates after a rest. But a hung index showed 5 s later, and sleep came as much later |

## What the changes uncovered

- **A full backlog waited for a shared update.** Where the tuning made that backlog tiny, a catch-up went on only at each checkpoint. Restores 1202002656 and 1202003311 showed it. The default never comes near.
- **The commit's timer was how a starved leader saw its own pauses.** A node sees a stall only if a deadline falls in it. A leader with steady batches now sets itself deadlines after its first stall.
- **Two late echoes in a row passed for a full link.** On a path that had grown longer and jittered, credit was then cut for seconds in 5 of 12 seeds, with none of these changes. It now takes three, and none of the 12 does.
