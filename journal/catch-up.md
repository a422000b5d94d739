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
