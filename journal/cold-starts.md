# Cold starts

## The problem

[The restart gate](restart-gate.md) lets "every member" be a quorum, since nobody could rejoin after a power cut otherwise. But every *former* member is such a quorum too, if all come back from images.
0.4.0 had them ask eight nodes for 3 s, and go on if nobody knew better. Silence proved nothing: cut off from the rest, they served again and gave numbers twice (`images_that_reach_nobody_do_not_revive_their_committee`).
Folders that a move left on old hosts did the same, and a call from the moved node only helped if it arrived within a second.

The same release guessed, after a restore, which of two histories was alive. Leaps, objections, adoption, lost births and head starts had 56 bugs between them. They are deleted, and a decree takes their place.

## The rules

A quorum is **cold** if it counts gated members. Each rule has a script in `traps/cold_starts.rs` that fails without it, but for the last, which is in `node/departure.rs` and `traps/revivals.rs`.

| Rule | Without it |
|---|---|
| Copies take no vouch, and are no cold quorum if they are most of the members | Two members return from backups, and outvote the third |
| Whoever counts a cold quorum reads the roster afresh, after hearing exactly those start IDs. Its log must reach every move and birth that this shows | Images of former members serve again |
| A leader leaves a joint charter only after reading it back from the roster | That read misses the move |
| A log that holds the roster needs more than half of its outsiders instead, from their listed disks. One proof of something later stops it | The roster's former members clear themselves |
| A committee whose prefix covers the network ID leaves a joint charter only once half of every list of outsiders since its members were seated has it on disk | An image calls only nodes that never heard |
| A folder departs before it is copied, and only a copy of it arrives | The old hosts form a second committee |

Raft knows only that a gated answer counts once its start is cleared, and says which starts would make a quorum. What the host learns reaches Raft as a certificate that the log must hold, as later charters always did. So a clearance never says no: it says that the question was put.

## What building it changed

**A log reaches a certificate by term and index.** The first test compared lengths, and a deposed leader's tail can be the longer one. The model found that.

**A node's copy of the roster is not its log's.** The copy is read as a client would, and reaches the disk up to 5 s later. An image from just after `node add` thus listed no outsider, though its log did, and nothing can be read until the roster's committee is back.
Folding entries as they are applied would have hidden a copy of a lost history, since the root then comes from the log. So the roll call folds the missing entries, from the index and the log's tail, into a copy that it throws away. It also makes those nodes peers, or it could not call them.

**"Since the members were seated" needed a place in the log.** Certificates have no time, and the roster hears of a move later than it happens. Every list since the founding is safe, and needs no state. But in a network that began with three nodes, the first founder to die would be the only outsider on the first list, and would block every later move until it was retired.
So a committee's ledger keeps the log times of its last two joint entries, and nodes keep when each node was listed or retired. Changes that an earlier release folded count as made at the founding, so an image from before the upgrade may list fewer outsiders than are told.

**A joint charter calls both halves' outsiders.** It may never have been committed, and the later, real move then told the outsiders of the outgoing half.

**A parent that is bearing the roster's committee takes either clearance.** The child answers no read until its birth is recorded, which takes the parent. A power cut in between stopped both.

**A founder's folder that has never run needs `--arrive`.** The first plan was that such a folder is no copy, so that founders can make their folders anywhere. But a lone founder's pristine backup lists no outsider, and would have brought back [that fork](bugs/backup-before-first-start-forks.md).
It holds no data, so the node refuses it, and names `--arrive` and `--new-disk`. Other nodes' folders need no flag, since they have no seat to revive.

**An arrival is counted in the start ID.** It must take no vouch until it has rejoined, also after a further reboot, because the same archive may have arrived before. A file beside the data could have been written before or after the start ID, and a crash in between would have lost one of them.

## What it costs

- While the roster's committee is down, a committee whose majority reboots waits for it or for a vouch. Running committees go on.
- Moves stay joint for longer, and a joint committee needs a majority of both halves. A test that killed a second founder as soon as `status` showed no committee lacking a member stopped one for good: it had an outgoing member dead, which `status` did not count. It does now.
  With the roster down, a repair no longer lets a committee of three lose a second member. [Other rules](bugs/repair-waits-for-roster.md) were tried, and can lose writes.
- A dead node that is not retired counts as a silent outsider.
- A network with no outsiders still only listens for 3 s, while leaders call their former members. The minute's wait for `join` nodes is gone, since it proved nothing either.

## Logs that leapt under 0.4.0

Two rules remain, in `restore/leaps.rs`. Such a log ignores handovers from before its leap that it lacks, and a replica that has missed its leader's leap asks for a new disk.
The second goes by the leader's committed entries, and not by its term. Otherwise one member that claims a high term would make every follower refuse every later leader.

## What else turned up

`a_leader_does_not_give_its_surplus_away_twice` passed on its one seed and failed on four of ten, once the inquiry's timers were gone. A node that had just been given leads judged its share by reports that did not show the others' gains yet.
It now waits two reviews after gaining one. Its neighbour then failed in the same way, since a lead that is changing hands is in no report, so a leader goes by the highest total that it has lately seen. Both pass on twelve seeds.

Seed 2298 left a move joint for good. The roster's log time was ten minutes behind, so each post's deadline was too far ahead, and each errand's client forgot the correction. That used to cost only a late record. An errand now signs once more.
