# The model of cold starts and recovery

## The problem

Restores in 0.4.0 had 56 bugs, and one random restore in 400 failed. The design that replaced them has thirteen rules. They had been
searched once, in a model that took Raft and the restart gate for granted, stored a decree on all nodes in one step, and lacked the
amendments that came from reading the code. Three parts of the product were built on those rules at once, so they had to be checked first.

## One model or two

| Option | Why not, or why |
|---|---|
| One model, vote by vote, with a roster and outsiders | Not built. One committee of three with a move and two restores already takes 869,236 states. A roll call needs seven nodes and two committees |
| The coarse model alone | Its logs are lengths, so it has no terms and no tails. It cannot show mends 1, 2 or 8 below |
| Two models that meet at one record | Chosen |

`committee` follows one committee vote by vote, and sees the rest of the network as a record that never forgets. It now has clearances, the
record of a move, a decree and approvals. `network` has several committees, the roster and the stewards, and takes an election and a commit as one step.
Each assumes what the other checks. Nothing proves that the two fit, and [random restores](random-restores.md) run the whole on the real code.

The coarse model had its own search loop and an `unsafe` hash. Both models now run on `stateright`. The port gives the same counts as the original
in all the searches that have no decree, such as 18,794,886 and 16,877,756 states, but for the two that check healing, where a roll call's veto now counts.

## The mends

Most were found by reasoning while the model was written, and then confirmed by a search that breaks without them. The search itself found mend 9.

| | What goes wrong | The mend | Switch |
|---|---|---|---|
| 1 | A deposed leader's stale tail is longer than the index of a move's certificate. It is cleared, and two images of the former members vote for it | A log reaches a certificate only with an entry of that term at that index | `ReachComparesTerms` |
| 2 | The power fails after the roster's carve-out is appended and before the child starts. The parent waits for a roster that only it can start | It takes a roll call until then | `RollCallUntilBirth` |
| 3 | A node stores a decree and forgets the range. Its report shows that the plan is out of date, and the next plan has lost that source | Storing only stops replicas. Forgetting waits for the era | `StoringForgetsNothing` |
| 4 | An era begins on B and moves to C. B erases its replica, `apply` is repeated, and B founds the era again under the start that the decree names | A node takes a decree's seat once | `SeatIsTakenOnce` |
| 5 | A child is replaced while its parent lives. A new member holds the parent from before the birth, catches up, and applies the old entries to the recovered namespace | An ancestor skips namespaces of later eras | `AncestorsSkipLaterEras` |
| 6 | "Stop on copies that conflict" stops every second recovery that hears a node from before the first | Copies that part at a `Resume` are no conflict | `CopiesMayPartAtResume` |
| 7 | Era 1 resumes at 1, and era 2 is seeded from a longer copy of era 0. A reader of era 1 finds no later `Resume` before its cursor, and goes on | It compares roots | `CursorsCompareRoots` |
| 8 | A disk from just before the decree still matches the restart note, and starts ungated | Storing a decree advances the flush counter | `DecreeAdvancesNote` |
| 9 | A stores the decree, is put back from an image, and rejoins through B and C before C has stored it. B was named lost. A and B go on saving beside the new era | All nodes must hold the decree at one instant, so `apply` compares their start IDs before and after its checks | `ReportsNameStarts` |

The amendments hold as they were written, and each is needed: the tail counts toward a certificate (`TailReaches`), the lists of outsiders end before
the joint entry (`ListsEndBeforeJoint`), retired nodes count as told (`RetiredHaveStored`), and a seed extends the certified heads (`ExtendsCertifiedHeads`).
So are both halves of the rule for moves: without `Approvals` a leader moves alone, and without `NeverWithheld` one member's change of mind leaves nobody electable.

These came from reasoning alone, and have no switch:

- Only what bears on the asker's own committee vetoes a roll call. A certificate of an earlier era, or a decree for another range, would deadlock it.
- A signed decree counts as in force unless [a plan drops it](bugs/dropped-plan-begins-its-era.md), so its members must store the next one, whether or not its era began.
- A plan keeps a child that would start. A member that is gated and no copy only waits for the roster.
- Anybody can send a lost, owner-signed change to the resumed log while its deadline holds, and a named ID's deadline has no bound.

## The counts

No search below breaks a promise outside the four limits. `keelway-model THREADS committee|network|walks COUNT` runs the long ones.
CI runs the eleven wide searches of cold starts, which have 47 million states. All 28 of the network's took 24 minutes of processor time and 13 GB, and passed on `09b51ef6`.

| Model | Search | States |
|---|---|---|
| Committee | Two former members return from images, and the third may be a deposed leader | 869,236 |
| | The same with a reboot and no write | 3,372,930 |
| | A power cut in a move, of two members and of three | 20,967 and 1,035,212 |
| | A power cut in the birth of the roster's committee | 140,637 |
| | A decree with one member named lost: 1 term, 2 terms, with backups and a reboot, and in a move | 3,121, 48,891, 279,910 and 110,685 |
| | Approvals and changes of mind, 1 term and 2 | 114,944 and 4,428,800 |
| Network | 27 wide searches, six of them with faults between the steps of a recovery | 101,528,431, of which the largest has 18,794,886 |
| | 2.1 million random walks of up to 60 steps, in 13 wider bounds | |

The wide searches and 1.6 million of the walks ran before the last change to the judge, which only excuses more. One search of the original, with three images
and two recoveries, was cut to two images for a time. It has three again, and takes 55,570,019 states.

The tests remove each of the committee's 30 rules and the network's 44, and demand a counterexample, and they search the same bounds with the rule in place.
They also show each limit. They took 51 s on two cores of a busy machine, of which the network's took 4.

## Wrong guesses

- The first search with a decree in the committee's model let a majority be put back at any time, and "found" the first stated limit. Those searches now restore only once the move has finished or the era has begun.
- Nobody had thought of mend 9. It appeared within a second of splitting "store the decree" into one step for each node, and then again in the committee's model and in a random walk.
- A random walk broke the judge and not a rule. A member of a superseded decree was put back, passed a roll call that had no outsiders, and was warm by the time that the later era began. That is the second limit, and the judge now applies the limits from the moment that a decree's nodes have all reported.
- Removing "a clearance names its starts" from the committee's model needs two terms and a reboot, which is millions of states. The network's model shows it in 54,238.

## What it does not show

- `LeftFoldersStay`, `ForgetFirst`, `KeepsLiving`, `ExtendsCertifiedHeads`, `AncestorsSkipLaterEras`, `CursorsCompareRoots` and `Approvals` are close to definitions. Their searches show that the case can arise, and little more.
- A replica is a length, so a trim changes nothing, and a seed is never half loaded. A decree has one prefix. Clients are one comparison in the judge.
- It checks that restarts and moves finish, and not that a recovery does.
- The bounds are small, and states are compared by 64-bit hashes. This is evidence, and no proof.

A seed now [withholds](withheld-entries.md) one uncommitted write until the `Resume`. The judge holds what a reader is told to keep against what it saw, and that breaks without `ResumeNamesFirst`. The counts above are from before that change.

A power cut can also [take the commit of a node's last write](lone-write-on-disk.md), which then becomes such a tail. The judge demands that a plan keeps all that an answering node has known to be committed, and that breaks without `OnlyCommitsOfDataWait`.
