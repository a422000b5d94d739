# Backups and plans

Up to 0.4.0 a backup was a copy of a data folder, and a restore was that copy plus an operator's word. When two disks of three were lost, nothing could read the third.
[Decrees](decrees.md) need three things from outside the nodes: a file that holds one node's data with its proofs, a way to merge such files, and a way to carry the result out that survives a crash. They are the crate `recover`.

## The backup

| Option | Verdict |
|---|---|
| A copy of the folder | It needs the node stopped or a snapshot, proves nothing, and invites starting the copy |
| One export for each namespace | An export's pages each need a certified head. Data of 0.4.0 has none, and nor has a survivor's last batch. It also lacks the IDs of trimmed entries, so a retry would land twice |
| What a catch-up copies, plus each stored head | Chosen. `export --backup` makes an export from it, in two passes, since a page's proof needs hashes that lie after it |

It is written in steps of a mebibyte from the index alone, so one piece of code serves a running node, a stopped folder and a node's archive. Each frame's checksum covers its offset, and the file ends with a record of its own. So a missing frame shows, and a reader can seek.

A trim can overtake a backup that runs online. Pinning a view of the index does not help, because the cleaner removes the segments that it points into. So the namespace starts again in the same file, and its last claim counts.
A copy with a gap that its policy does not allow, as in an unfinished catch-up, is named and left out. Any other copy that fails its check stops the plan. The first design fell back to the next copy, which would hide a forged backup behind a line of output.

## The plan

Each backup states a claim for each namespace before its data. `plan` merges the files by ID, ranks the claims, and checks the signatures of the winner alone. The other copies and their certified heads become marks that the winner must pass through.
A root inside the winner's trimmed entries cannot be compared, but a head's policy hash can. That is what stops a longer copy from dropping a revocation.

A node must hold nothing that the plan lacks. Three ways to learn that were weighed:

| Option | Verdict |
|---|---|
| Compare each replica's applied index | It misses what a catch-up has copied past the log, and what a former member has not yet forgotten |
| Have nodes list their namespaces | Before the stewards sign, nobody has the right to ask. So the plan would be found short only after the signing |
| One hash of all that a node holds in the range, which some backup must match | Chosen. It costs a backup of a node that holds less than the others |

Each harmed committee is decreed under its own prefix. Merging them into the topmost, as the model does, would put a whole network's data on three nodes. Committees of one namespace do merge into a harmed parent, since 4,000 of them would fill a decree.

The seed is a chain of parts in which each names the next one's hash. A single hash of the whole would have a node take gigabytes from a stranger before it could check any.

`apply` keeps no state. It asks the nodes how far they are, and a member that has begun to load proves that the checks have passed.

## What was wrong at first

- **An idle leader does not know that its members have lost their disks,** and they answer its pings. A plan kept two such committees, which could never save again. Now a leader counts only if a majority of its charter may still have their disks. The fixture of a network that 0.4.0 restored showed it.
- **All nodes must hold the decree at one instant.** The model found a node that stores it, is put back from an image, and rejoins. `apply` now compares start IDs before and after its checks.
- **An old roster does not list the nodes that joined later,** so a plan could not reach a living child. It now asks the profile's nodes and those that they list. A URL counts only if its own node lists it, since seeds go there.
- **The index trails the log.** An online backup lacked a write that had just been saved, so it now begins with a checkpoint. A killed node's folder gave an empty backup with no word, so both commands now count the entries that a node does not know to be committed.
- The placement rules give no even committee, so two nodes became a committee of one. A plan seats both.

## Measured

One node, entries of 1,000 bytes, and a development build. The host's 32 cores had a load of about 80, so the processor times mean more than the wall times. Each figure is from one run.

| Command | Data | Wall | Processor | Peak memory |
|---|---|--:|--:|--:|
| `node backup`, online | 100,000 entries, 112 MiB | 0.8 s | 0.2 s, and 0.3 s in the node | 25 MB |
| | 1,000,000 entries, 1.1 GiB | 9.2 s | 1.6 s, and 2.5 s in the node | 24 MB |
| | The same and 100,000 namespaces, 1.2 GiB | 31 s | 3.3 s, and 6.5 s in the node | 24 MB |
| `node backup`, stopped | The last | 12 s | 5.9 s | 74 MB |
| `verify` | Each of the three | 0.9, 11, 30 s | 1.3, 11, 15 s | 206, 390, 340 MB |
| `export --backup`, with its check | 1,000,000 entries | 22 s | 19 s | 680 MB |
| `recover plan` | The last | 28 s | 18 s | 419 MB |
| `recover apply` | The last | 55 s | 6.3 s, and 23 s in the node | 57 MB, and 298 MB in the node |

The node's peak memory rose by at most 1 MB during an online backup. Checking holds a window of 32 MiB, one namespace's named IDs and its automatic IDs that have not expired.

An auction of 2,000 bids a second on three nodes ran for 8 s, alternately alone and while the leader backed up 200 MB over and over. Its p99 was 268, 152 and 150 ms alone, and 243, 194 and 246 ms beside the backups.
The host's load was over 100, so that shows little. It needs measuring again on a calm host, and a backup has no throttle until then.

## Limits

- A change of stewards that no backup holds is [taken from the nodes](bugs/rotation-bars-recovery.md), unless it is tied to a lost entry or no backup holds the roster at all.
- Only nodes that the recovered roster lists can be seated, so one of them must still have its key.
- A decree is one entry, which holds about 30,000 kept children.
- The IDs of trimmed entries are believed, as they are in a catch-up. So is a retention's floor.
- `plan` waits one time-out for a roster that is down.

## The scripts

Thirty-three scripts confirmed a restore or used a kit that did, apart from those that move folders. They now recover, through `bugs/kits/restorekit.py`. These had become the same story:

| Script | Also plays |
|---|---|
| `lost-backup-replaces-saved-writes` | `rsynced-snapshots-make-no-leap` |
| `lost-backup-brings-lost-child` | `lost-child-blocks-restore`, `lost-child-spreads-by-witness`, `mending-overtaken-copies-loses-writes` |
| `crash-backup-passes-over-objection` | `leaderless-parent-stops-objecting`, `one-confirmed-backup-erases-two-members`, `newcomer-with-lost-child-strands-namespace` |
| `gateway-keeps-lost-child` | `lost-birth-strands-namespace`, `power-cut-strands-reborn-child` |
| `lost-charter-erases-restored-committee` | `second-restore-leaps-short`, `lost-grandchild-takes-namespaces` |
| `restored-parent-forks-living-child` | `restored-roster-stops-intact-committee`, `restored-roster-undoes-new-addresses` |
| `staggered-backups-never-restore` | `vouching-in-turn-splits-members` |

The variants that set clocks wrong, or timed a fault against a confirmation, went with the leap that they tested.
`discard-waits-for-dead-parent` now demands that the newcomer votes while the roster is down, and that the move ends once it is back, since a move stays joint until the roster records it.
