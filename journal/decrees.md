# Decrees: the nodes' side

## The problem

Up to 0.4.0 a restored committee went on under its old identity, and nodes guessed from files, terms and clocks which history was alive.
That had 56 bugs, and one random restore in 400 still failed. A decree removes the guess: the stewards sign which committees are replaced, by whom, and from what data.

The rules were searched in a model in which storing a decree on all nodes and loading the seed were one step. Real nodes take many steps, and any of them can crash between two.
They also keep all their committees in one index. This file is about that gap. The code is `core/src/restore/decrees/`, and the scripts are `sim/tests/traps/decrees/`.

## The steps of one node

A *range* is the namespaces that one decreed committee begins with. Its progress is one row of the index.

| Progress | Reached when | A crash here leaves |
|---|---|---|
| (no row) | The decree is stored. The replaced replicas and their tombstones go in the same update. | Both the decree and no replica, or neither. "Stored" is answered only once the update is on disk. |
| Archiving | The courier says so, a seat is offered, or the node sees a certificate of the new era. | A draft, which is begun again. |
| Forgetting | The archive is whole and on disk, or the courier says that the seed holds all. | Some namespaces gone, each wholly. The row is older than the first deletion, so no archive is ever written from half a range. |
| Loading | The range has left the index and memory, and the node is a first member. | The hash of the next part, no later than the entries. A part that is loaded twice changes nothing. |
| Loaded | The last part is in. | The same. The seat is taken only once this is on disk. |
| Done | The seat is taken, or there is none to take. | Done, for ever, so a repeated `apply` neither forgets nor founds anything. |

All of this rests on one property that the index already had: any stop takes it back to a checkpoint, and a checkpoint holds a prefix of the changes.
So a row that is written in order with the namespaces needs no log of its own. The only thing that can run ahead of the index is the journal, which is why a new replica waits for a sync.

## Choices

**Who may tell a node to forget.** The stewards hold no other operator's admin token, so the calls come through the client port.

| Option | Outcome |
|---|---|
| The signed decree is the authority | It is public once it is in the roster. Anybody could then have survivors forget before `apply` had compared them with the plan. |
| The first part of the seed is the authority | Whoever holds the same backups can make the same seed, and an empty seed is known to all. |
| A secret in the plan, whose hash is in the decree | The first node that is sent it can replay it to the others. |
| Each node checks a signed report from every other | With 1,200 nodes, every member checks 1,200 signatures, and the rule of whom to hear is written twice. |
| **A courier key in the decree, which signs each call for one node** | Chosen. It costs 33 bytes in the decree. |

**When a node forgets.** The first wording had a node archive and forget as it stores the decree. But `apply` compares the nodes with the plan only after they have stopped, and "plan again" needs their data.
So storing only stops. My next guess was that forgetting could always wait for the courier or for a seat, with the index as its own archive. That left a returning lost node with the old payloads for ever, where no retention or deletion reaches them and no operator can see them.
It now asks its own gateway for the head of one namespace that it holds, and clears the range if that is certified in the new era. A peer's word would have been simpler, but one liar could then empty the survivors before the comparison.

**What is archived.** Comparing each namespace with the seed needs the seed, which a late node never has. So a node archives its whole range, as an ordinary backup, unless the courier says that the seed holds all of it.
Moving the rows aside inside the index would copy nothing, but the cleaner, the scrubber and a new command would all have to know them. With no room for the archive, the node forgets nothing, takes no seat there, and keeps serving its other committees.

**No "begin" call.** A member is sent its first part only after every check has passed, so it sits as soon as the last part is on disk. A first member that the courier never reaches is admitted like any newcomer after 10 s, and copies from its leader.

**Eras in envelopes.** Member numbers and terms start again in each era, so member 0 of the old committee could pass for member 0 of the new. Unique numbers would need knowledge of the lost history. Four bytes in each envelope need none.

**Decrees travel with every connection.** A node that holds any names their eras to each peer once. Otherwise a replaced majority that cannot reach the roster would run on beside informed neighbours.

**Digests, not lists.** `plan` must know whether a node holds more than the backups, before any decree exists, so anybody can ask. A list would publish the IDs of private namespaces, and so would digests of narrow ranges, by bisection. So a node gives none for a committee that works.

## Traps in the shared index

| Trap | Rule |
|---|---|
| A node has left the parent of a replaced child. Each start repeats that forgetting, and the stopped child has no replica to protect it. | `core.leaving_spares_decreed_ranges` |
| A parent's replica lags from before the child's birth, and replays lost entries onto the seed. | `core.parents_leave_later_eras_alone` |
| A returning member takes an empty seat, and catch-up passes over the numbers that it holds from the lost history. | `core.seats_wait_for_clearing` |
| The new replica's record is flushed before its seed is, and after a crash it serves an empty range. | `core.seeds_are_synced` |
| A namespace's own committee is kept, and only its replaced parent knew where it was. | `core.kept_children_are_posted` |
| The members of a recovered roster are on empty disks, and joined after the founding, so they know no address. | `core.seeds_give_the_roster` |

A kept child's birth also names an index and a term of its old parent. A new parent at the same prefix must not take that as news of its own commit.

## Frozen namespaces and retention

A lost entry may have lifted a retention, and a trim cannot be undone. Pausing it only while a namespace is frozen would be no use, because it would run in the second between the `Resume` and the owner's repeated change. So it also rests while the namespace is shut.
Meanwhile the leader keeps the floor that it would propose in memory, and tells readers that one. It is the only floor that can fall.

## The rules and their scripts

| Rule | Without it | Switch |
|---|---|---|
| A decree replaces every committee under its prefix, known or not | A child that no backup knew saves on | `core.decrees_spread` |
| It keeps each child that works | The plan is refused by the child's members | `recover.living_children_are_kept` |
| The roster and all former members hold it before the era begins | Old disks are cleared; a crash revives a replica | `recover.decrees_are_recorded_first`, `core.decrees_are_synced` |
| The plan lacks nothing that they hold | A saved write is missing | `recover.seeds_are_checked_again`, `recover.stopped_nodes_are_heard_again` |
| Only the decree's starts are ungated | Members that were put back give a number twice | `core.decrees_name_their_starts` |
| A node stops, archives and forgets | A survivor saves on; two histories mix | `core.decrees_stop_replicas`, `core.cleared_ranges_are_archived`, `core.cleared_ranges_are_forgotten` |
| A recovered roster clears nobody until it holds the handovers and its decree | A moved committee's former members save writes | `recover.rosters_take_handovers`, `core.rosters_wait_for_their_decree` |
| A namespace is frozen | Numbers are reused unasked; a retention drops entries | `recovered-namespaces-freeze`, `resume-names-its-era`, `core.frozen_namespaces_keep_their_entries` |

## What the scripts found

The first recovery from end to end worked, and then hung the simulator: a loop over `0..generation` takes 2^32 turns in era 1.
Two scripts passed without their rule at first. A survivor and a returning member are kept apart by three things: the stop, the era in the envelope, and the decree that one tells the other. The script now removes the other two.
The first switch for "only the decree's starts are ungated" changed each member's own log alone, and the other member still held it to the decree.

The crash scripts kill a survivor at each change to its disk, and a returning member at each change to its own. They also stop the tool, kill every node, or cut the survivor's power before each round of calls. None of them failed on the first run.

I had accepted that a survivor which restarts forgets what was committed since its last checkpoint, up to 5 s. A trial on real processes showed what that means: a revocation and 2,000 saved writes were in the survivor's journal, and in no seed.
Commits are now [noted in the journal, and the tail is archived](bugs/killed-survivor-loses-last-batches.md).

## Measured

Three nodes on one host, of which two had new disks and one survived. It was a development build, on a host with a load average near 50 on 32 cores, and each figure is one run.
"Memory" is the highest anonymous memory of any node during `apply`, sampled every 50 ms.

| The range holds | Seed | `apply` | Memory |
|---|--:|--:|--:|
| 32,768 entries of 2 kB | 67 MiB | 3.9 s | 115 MiB |
| 262,144 entries of 2 kB | 543 MiB | 27 s | 171 MiB |
| 100,000 namespaces | 28 MiB | 9.2 s | 228 MiB |
| 400,000 namespaces | 114 MiB | 80 s | 255 MiB |

A member has one part in hand at a time and checks every signature again, so the rate is a part for each round trip and check. Nothing was done to make it faster.

## Left as it is

- The calls that need no signature share a budget of 100 a second for each node, in which large ones count for more. A stranger can slow `plan` by using it up. A session that has shown the courier's signature is exempt.
