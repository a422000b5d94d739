# Catch-up copies namespaces, and there is no undo

## The problem
Raft's usual snapshot is a consistent image at one index. A committee here may hold a million namespaces
and take 40,000 writes a second, so neither freezing it nor holding an image for minutes will do. A
committee born by a carve-out has no log from before its birth, so replaying the log from the start will
not do either.

## What makes it simple
A namespace's committed entries are the same wherever they come from. So applying a batch can skip the
entries that a namespace already has, and a copy need not be consistent: it only has to be at least as new
as the position that it claims.

- The leader offers a committed position and keeps no state for the member.
- The member lists the namespaces changed since its own log time, fetches the entries that it lacks, and
  checks them with the code that checks a leader's batch, signatures and policy included.
- It syncs its index, and only then moves Raft to the offered position. Batches after that which it partly
  holds are checked from where it stops, and are not signed, since it cannot know what the heads were.
- If the leader's log has moved on meanwhile, a second, much shorter round follows.

This is why the Raft log can live in memory alone (64 MiB at most, and normally only what some member lacks).
Reading old Raft entries from disk for a lagging member would have been a second mechanism for the same job.

## A loss that the first sketch had
Members A, B and C commit a carve-out. C lags and is caught up past it, with the child's namespaces left
out because they are the child's business. Then B, which had acknowledged the carve-out but not applied it,
is caught up the same way. Only A now holds the child's entries, and losing A loses them while a majority
lives. So until the child has committed an entry and its birth is recorded, the parent's catch-up carries
the child's namespaces and its starting state. For the same reason a node never makes an empty replica of a
child that one of its own committees can still give birth to.

## No undo
A namespace in memory is its tip, changed in place as batches are checked. When Raft cuts a batch, the
namespaces that it touched are dropped and loaded again from the index. An undo log would have to reverse
every kind of policy change, cascading revocations included, and would run only in rare failovers, where
bugs hide. The price is one reload on a member that held a tail which the new leader lacks. That member is
never the new leader.

## Several steps at once
A member fetched 512 KiB, waited a round trip, and asked again. That is 12 MiB/s at 30 ms, about what the auction writes, so a distant newcomer might never finish.
The simulator gave these times for 48 MiB, in simulated time, with no jitter, no limit on the links and checks that cost nothing
(`cargo test -p keelway-sim --test traps copying_speed -- --nocapture`):

| Round trip | One step at a time | With up to 16 more out |
|---|---|---|
| 2 ms | 0.39 s | 0.40 s |
| 30 ms | 4.0 s | 0.62 s |
| 100 ms | 13.2 s | 1.8 s |

At 2 ms the limit of 150 MiB/s sets the time: 0.32 s for the leader's copy. The rest goes on the second member's word, and on fetching from it the entries that were not yet in the index when its list came.

| Option | Verdict |
|---|---|
| Larger steps | At most 8 MiB, and each would hold up the readers' pages that share its link |
| The leader streams | It would keep state for the member, and 0.1.0 could not serve it |
| **The member cuts steps to the size of the entries so far** | Chosen. No message changes. A step that comes short is asked for again, and one that comes far short recalls those behind it |

The 16 are shared by all of a node's catch-ups, since a link's queue holds 32 MiB. A catch-up earns one more for each whole answer, and halves them when one takes over 500 ms.
Trimmed entries are still copied a step at a time. So is the list, which now overlaps the entries.

## A committee with very many children
An offer listed every prefix carved out of the committee, 34 bytes each. At about 240,000 it passed the
8 MiB that a link carries, so nobody could join. Now an offer over 7 MiB goes without the list, and the member
fetches it in steps. Shorter offers are as they were, so older nodes still understand them.

The list must be the one at the offered position. With a later one the member would reject the very batch that
carves out the newest child. The leader still keeps nothing for the member: it remembers, in memory, the index
at which each child was carved out. An unborn child's own list is not sent at all, since it is the part of
its parent's that lies under it.

The next limit was the journal's longest record, at 980,000 children, where the node would have stopped on an
assertion. Such a record is now written in pieces. Bearing that many children would take a test hours, so the
scripts plant the list in the members' indexes.

A long chain of handovers had [the same fault](long-chains.md).

## Retention belongs to the data, not to the seat
A node learns a retention from the entry that sets it, and catch-up does not fetch entries that the disk holds.
A node dropped the retention as soon as it had left the committee. If it came back before it had forgotten the
namespace, it kept everything from then on. The retention now stays until the namespace goes.

Reading that code showed a worse fault. Trimmed policy entries come newest part first, and the newcomer acted on
them in that order. So a retention that had been lifted came back to life, and **that member dropped entries
that it had to keep**. Only the latest one counts now.

## Can a member check a trim?
This was the answer up to 0.4.0. [The leave now comes before the gap](stored-heads.md#catch-up).

Not what the entries were: they are gone. But it can check that the owner let them go, so that one member's
wrong trim does not spread to every newcomer and outlive the last good copy.

| Option | Verdict |
|---|---|
| Check before filing what is left of them | The trim's own entry comes after the gap, and can be checked only once the gap is filed |
| Read ahead to find that entry | Fetches the namespace twice, and never ends if trims come faster than that |
| Have the leader send it along | A change of protocol, and its signer's right cannot be checked out of order |
| Have the leader check itself | Catches the same accidents, but only on leaders that do it |
| **File the gap, note it on disk, and finish no catch-up while one is unexplained** | Chosen. The entry is checked in its turn like any other, and no message changes |

A trim above the gap explains it, and so does a deletion, or a retention that was in force at its end or is set later.
The trim may be newer than the list, so the namespace is listed once more before the member gives up and says why.
A move then waits, and the old members keep their copies. The cure is the owner's trim, or a new disk under another leader.

What it does not check:

- **How much a retention allowed.** The times and lengths went with the entries.
- Trimmed policy entries. A leader that lies can invent a retention among them.
- Anything under a leader that has yet to commit in its own term. It may need this very member to commit the trim, which the simulator found as a deadlock.

And a member that lagged has already dropped its own entries below the gap by the time it objects.
