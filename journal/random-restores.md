# Random restores

## The problem

The models check the rules of recovery, and the scripts check one known case each. Neither runs the real nodes, clients and tools through a case that nobody thought of.
The earlier random restores did, but their operator kept clear of the known issues, and their judge had to guess what a confirmed restore should keep.

## The judge

Eras make the judge exact. Every receipt and page names its era, so the judge keeps one log for each era of a namespace, and all evidence goes into it:

- the receipts and entries that clients were given in that era;
- what the plan's backups held, and what its nodes held once they had stopped, read from their indexes without the code that backs them up;
- all that a follower had read before, if it goes on in that era with no error, or up to the cursor that its error names.

Two different writes at one number fail the seed, and so does a final log that is shorter. One comparison thus covers a lost write, a bad seed and a client that goes on across a fork.

## The limits

| Limit | How the runs treat it |
|---|---|
| Most present members from images | Avoided. Such images are marked as copies |
| The roster's former members beside uninformed outsiders | Avoided. Half of each list of outsiders must be unharmed and know the latest charter |
| A roster that is recovered without a move | Avoided. With images about, some unharmed node must know each committee's latest charter |
| A majority that was named lost | Excused. It may save writes in its own era, if a decree names most of some set of its members |

## What they found

| Find | Fate |
|---|---|
| A loop over a committee's generations started at 0, and era 1 starts at 2^32. Every node hung after its first decree | Fixed |
| A client called an honest node a liar when an answer of the replaced era was on its way | It leaves the node, and reports `Replaced` |
| The same, where the client lacks that answer's charter. The node then shows only the new era's chain, which can be empty and so names no era | [Fixed](bugs/judge-excused-false-liars.md) |
| [A former member read a shorter roster for ever](bugs/shorter-roster-is-read-for-ever.md) | Fixed. The judge now demands an idle network |
| [A parent's stale tail held a child's namespace](bugs/stale-tail-holds-childs-namespace.md) | Fixed |

## What they notice

Each rule was removed for the seeds 0..120, before latecomers were added.

| Rule | Seeds that fail |
|---|--:|
| `recovered-namespaces-freeze` | 76 |
| `core.decrees_spread` | 44 |
| `core.seats_wait_for_clearing` | 31 |
| `recover.plans_hear_every_node` | 26 |
| `raft.copies_make_no_quorum` | 24 |
| `core.cleared_ranges_are_forgotten` | 11 |
| `recover.stewards_remember` | 9 |
| `recover.living_children_are_kept` | 8 |
| `raft.cold_quorums_need_a_clearance`, `core.the_roll_is_called` | 6 each |
| `recover.resume_outranks_size` | 2 |
| `core.joint_charters_are_read_back`, `core.decrees_name_their_starts` | 0. These have scripts |

## Where it stands

On the builds that first had clearances, the seeds 0..2000 passed before latecomers were added, and 0..600 and 2000..2600 with them, but for the one that showed the stale tail.
A seed has about 75,000 events, three disasters and 110 s of simulated time, and took 0.6 to 1 s of a thread in a debug build on an overloaded machine.

## Wrong guesses

- The first 2,500 seeds lost nothing on a build that had no clearances at all. The images came back among nodes that knew better, and were told at once. Once they were left alone together just after a move, one seed in 40 forked.
- Several stalls were the operator's. It put back a disk from before a `--new-disk` and did not vouch, gave up a child whose birth no node had on record, and did not repeat `apply` after the vouch that the new members needed.
- A namespace that is lost whole and created again has another signing of the same first policy as entry 1. The client counts that entry as kept, so the judge does too.

## What they leave out

Wrong clocks, liars, full disks, deletions, changes of stewards, backups of stopped folders, and departures. The judge takes a node's index for what it holds, so it would not notice entries that a survivor had applied and never indexed.
