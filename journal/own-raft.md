# Our own Raft

## The problem

A committee needs consensus with four things that the Rust libraries don't offer together:

- A follower checks each entry before it acknowledges it, and may reject it.
- Quorums leave out members whose disks may be old copies ([the restart gate](restart-gate.md)).
- Peers belong to other operators, so no message may cause a panic.
- A node may hold 100,000 replicas, so an idle one must cost no timer and no message.

| Option | Why not |
|---|---|
| `raft` 0.7 | It runs on ticks, needs protobuf 2, and panics on a heartbeat past its log |
| `openraft` 0.10 | It runs 7 or more tasks for each group, and leaves a lost disk undefined |
| Fork either | The gate changes the quorum rule and every answer, which is the core of both |

Those findings come from the survey made before the design. Neither library was benchmarked against this crate.
`keelway-raft` is about 2,200 lines with no I/O. An idle follower's `Raft` is 648 bytes with 56-byte member names,
plus its configuration and any entries still in its window.

## No heartbeats

Liveness belongs to pairs of nodes, so a follower has no deadline and the host tells it when to suspect its leader.
Heartbeats had been doing three other jobs, and each needed a replacement:

| Job | Replacement |
|---|---|
| Spreading the commit index | It rides on the next append, or goes alone after a 5 ms lull, and is resent until acknowledged |
| Showing that a live node leads no more | It says so on stepping down, and in reply to any acknowledgement. Its own pre-vote says so too |
| Deposing a stale idle leader | A later term from a member does. A claim from a stranger makes it verify its quorum |

The lull halves the traffic under load: 100 writes, 1 ms apart, cost three members 400 messages with it and 800 without.

The stranger's case is easy to miss. Ignoring non-members protects a healthy committee, but a leader that slept through
a change of members knows its successor only as a stranger. With no heartbeats it would never find out, and it might be
needed for the new quorum.

## Failover

A closed connection tells every follower at nearly the same moment, which invites split votes. The test
`failover_needs_no_retry_however_the_members_notice` kills a leader in mid-write, 1,000 times for each size. Links take 0.1 to
0.3 ms, flushes are instant, and each follower notices within 3 ms. Times are simulated, from the kill to the first commit of a new leader.

| Variant | 3 members: median, p99 | Over 40 ms | 5 members: median, p99 | Over 40 ms |
|---|---|---|---|---|
| A random wait of 40 to 80 ms, as in the paper | 57.4, 82.3 ms | all | 51.4, 75.2 ms | all |
| All campaign at once | 3.4, 71.4 ms | 60 | 3.1, 4.5 ms | 7 |
| All at once, and the worse of two pre-candidates gives way | 3.3, 4.8 ms | 0 | 3.1, 43.8 ms | 47 |
| The same, in turns 2.5 ms apart | 4.9, 7.4 ms | 0 | 5.0, 11.8 ms | 4 |
| **The same, and a denied pre-vote is reconsidered on suspicion** | 3.6, 7.1 ms | 0 | 3.6, 9.2 ms | 0 |

The second and third variants also reconsider. Giving way looked sufficient, and with three members it is. With five it made
things worse, with no split vote at all: the likely cause is that members give way to one that cannot win. Turns cost half a
millisecond at the median and remove the tail. They start after the failed leader, so that its committees do not all fall to one node.

A candidate flushes its term before it asks for votes. Asking during the flush would save one flush in each failover. It was
not tried, because a crash in between lets the same start ask twice in one term with different logs.

## How it is tested

- **Scripts** (`tests/raft/traps.rs`). Each passes, and must break a named promise with its rule removed.
- **Random faults** on real replicas: loss, duplication, delays of up to 2 s, slow disks and checks, crashes, reboots, restores,
  moved disks, vouching, rejected entries, compaction, transfers and changes of members. Each run then heals and demands a commit, no gate left
  closed and no deadline left set. 500 seeds run by default. Seeds 0 to 59,999, of 600 steps each, found nothing.
  The same test does notice a missing gate, an acknowledgement before the flush, and a missing "every member" quorum.
- **Nonsense**: a million inputs near a replica's real state cause no panic, and 20,000 messages from a stranger change nothing.

## Known costs

- A leader probes a dead member that lacks entries every 2 s, for each committee, until it is replaced.
- A member that lies can stall or fork its committee. A replica that has no leader believes a stranger's claim to lead, so the
  host must decide who may speak at all.
