# The restart gate

## The problem

A node cannot tell from its disk that the disk is old. If A and B hold a write, B is restored from a backup and A is cut
off, plain Raft lets B and C elect a leader that lacks it. With the gate removed, the very first seed of `keelway-raft`'s random test
loses a committed entry, and the model does it in 5 steps.

## The rule

Each start draws a start ID, unless a note outside the data folder proves that the disk is the one last used. A member is gated
until it knows that an entry *rejoin(member, start ID)* is committed. A quorum is a majority of ungated members, or else every member,
unless a majority of them [run on copies of their data](bugs/restored-ex-members-fork.md).
Such a quorum also needs a [clearance](cold-starts.md). Rejoins are part of the configuration, so catch-up and carve-outs carry them with no code of their own.

| Simpler option | How it fails |
|---|---|
| Poll the peers for the newest log | An acknowledgement from before the restore commits after the poll (trap 15) |
| Lift the gate on catching up, or on an uncommitted rejoin | A deposed leader lifts it (trap 17) |
| Ungated majorities only | Nobody can rejoin after a power cut (trap 24) |
| Excuse lost members from "every member" | A restored member revives the old members with one that was cut off (trap 22) |
| A new identity at every start | A power cut leaves no members at all |

## What building it changed

Three rules as first designed were not enough. Each gap was found by reasoning while writing the code or the model, and then
confirmed by a script that fails without the fix.

**"The start ID of the latest rejoin" cannot be read from the tip.** An old copy of a disk comes back with its old start ID
and claims to be ungated (trap 25). The leader sees an unexpected start ID and appends a rejoin for it. Now the tip names that start, and
the claim counts before anything has committed. Requiring the leader's *committed* configuration to name it would be safe, but a new leader
doesn't know its commit index until a quorum has answered. So an answer says at which index its gate lifted, and counts only if the
counter's log shows no other start of that member since.

The first script for this passed even without the rule. A leader that knows the intervening rejoin to be committed tells the old copy,
which closes its own gate. The fork needs a deposed leader that has also restarted and forgotten its commit index. The model finds it in 10 steps, with three terms.

**A gate derived from the commit index closes on every restart,** because the commit index is not saved. One process restart and one dead
member would then stop a committee of three. The vote record therefore also holds the start whose gate lifted. It costs one save for each reboot and committee.

**An empty child could stop a healthy majority.** A member that hears of a birth before it has replayed the carve-out creates an
empty replica, which knows no rejoins and so is gated. If one of the other two then dies, no leader can be elected to catch it up, though nobody
ever restarted. An empty replica now says that it is empty, and counts if the counter's own committed rejoins name its start. A log with that committed
rejoin holds all that the member's earlier starts helped to commit. If the member replays the carve-out later, its empty replica takes the birth and keeps its vote.

## The model

`crates/model` is a `stateright` model that shares no code with the implementation. It checks that no committed entry is lost or changed, that a term is led once, that
a child commits only after its carve-out, and that somebody can be elected. No search below found a counterexample. Committees have three members unless it says otherwise.

| Search | Bounds | States |
|---|---|---|
| restore | 2 terms, 1 write, a backup at any time, 1 restore | 44,361 |
| note | 2 terms, 1 restore, 1 process restart | 14,379 |
| vouch | 2 terms, 1 restore, 1 reboot, 1 vouching | 121,998 |
| power cut | 1 term, 2 reboots | 3,088 |
| moved disk | 2 terms, a disk that runs elsewhere and whose old copy returns | 16,006 |
| moved disk and restart | The same with 3 terms and 1 process restart | 587,320 |
| five | 5 members, 1 term, 1 write, 1 restore | 1,197,902 |
| change | 2 terms, one voter replaced | 66,463 |
| change and restore | 1 term, one voter replaced, 1 restore | 13,084 |
| carve-out | 1 parent term, 2 child terms, 1 restore | 984,806 |
| restore of files | 2 terms, 1 restore that the member can tell, 1 reboot | 125,864 |
| vouch and pause | As vouch, with a process that is paused while a snapshot runs elsewhere | 629,477 |
| vouch for a copy | As vouch, with a restore that the member can tell, and an operator who vouches all the same | 138,624 |
| shrink | 5 members of which 2 are dead, and a change onto those | 1,279 |
| former members | 1 term, all 3 replaced by 1, and all 3 restored | 123,405 |
| two restores | The same with 2 terms and 2 restored | 1,665,843 |
| lone founder | 1 member that grows to 3, 1 restore, 1 reboot | 279,266 |
| restore, 3 terms | With lost answers | 1,384,890 |
| moved disk, 3 terms | With lost answers and 1 process restart | 1,576,491 |
| change and restore, 2 terms | | 598,915 |
| carve-out and moved disk | | 7,006,502 |
| carve-out and change | 1 term each, 1 restore | 9,020,413 |
| five, 2 terms | 1 restore | 9,878,602 |

`cargo test -p keelway-model` runs those down to the lone founder, and then removes each rule and demands a counterexample.
`cargo run --release -p keelway-model -- 6 committee` runs them all. [Cold starts and decrees](recovery-model.md) have searches of their own.

The bounds are small, and a restore without a backup goes to the founding state. A request and its answer are one step, flushes are instant, and certificates
and the contents of namespaces are left out. Two carve-out rules are obeyed but not shown to be needed: none during a joint configuration, and no change of
members until the child has committed. They concern certificates and the deletion of removed replicas, which the model lacks.

## What the gate does not cover

- If every member that held an entry is restored to before it, the entry is gone, and "every member" goes on without it: at an operator's word if files were restored, and by itself if images were.
- When reboots and dead members together leave no ungated majority, the committee waits for an operator to vouch.
- A false vouching for an image loses writes: the model shows it in 6 steps. A known copy [takes no vouch](bugs/vouch-for-a-copy.md) until it is confirmed.
- A removed member that is created again under its old identity, even empty, can complete an "every member" quorum with a
  stale one (trap 29). Tombstones are the host's duty.
- A snapshot of a whole running machine restores the note along with the disk, and cannot be detected.
