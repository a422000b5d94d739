# Entries of a history that a restore had lost replaced saved writes

Scripts: `lost-backup-replaces-saved-writes`, `newcomers-keep-lost-history`, `staggered-backups-never-restore`, `discard-erases-children`, `lost-backup-brings-lost-child`, `discard-waits-for-dead-parent`, `warming-blocks-discard`
State: fixed

A model that tested restores found the first three. A network was restored to Monday and saved new writes. One member was later put back from Tuesday's backup, counted as caught up, and passed the lost entries on to a newcomer.
In the second, newcomers were copying a namespace when its members were restored. The move was repeated, they copied nothing since they held more than the leader, and the old members dropped the only true copies.
In the third, two vouched members elected a shorter log than the third had applied, and the members then rejected each other's batches.

## The cause

Raft takes all that a member has committed to be the leader's too, and catch-up compares only the sizes of namespaces. Both hold within one history, and a confirmed restore begins another.

## The fix

A replica **discards** itself when it may hold a lost history. It keeps its seat and its vote, forgets its namespaces, and only then takes an offer. [The term's leap](lost-charter-erases-restored-committee.md) shows when:

- A leader in a term past a leap sends an entry that contradicts one which the replica has committed.
- A leader offers state from after a leap that the replica's log has not made. Nothing then shows whether the log is of the same history. But a quorum has committed past it, so it is not needed.
- An empty replica hears of a leap, and has had a leader, or its node has had an older seat in that committee or above it. The index may then hold a part of a copy.

A member that has rejoined does so only for an offer under the latest charter that it knows, or while no charter names it. So a leader that a false confirmation has made cannot erase a committee that has moved on.
Until a member has made the leap it is no witness either, since a catch-up also copies what its witness holds beyond the leader.
One journal record does it, and leaves a tombstone. An empty replica that has one forgets again at each start, so a stop at any moment leaves nothing behind.

A child that only the lost history had would stay gated for ever, and its parent would be copied onto its entries. The simulator's random restores found that. Such a child is **abandoned**, with no tombstone, once the parent's offer or log from after the leap lacks it. It must be gated and leaderless, and must never have moved.

A model that tested these fixes put two members back with such a child. They outvoted the child that was born again, or had the third member admitted to theirs, and the lost entries took the place of saved ones.
So a child that is born after a restore begins its log in the term of its carve-out, which outranks any lost log, and a restored parent's node takes no empty seat in a child that its parent may bear again.

Comparing each namespace's root would spare the copying, but would still need a way to drop one. Recording each leap's index would tell the histories apart exactly, at the price of a new format for every committee's state.

## What the first form broke

A model's random operator found that a discarded parent also forgot the namespaces of its children on that node, which lost saved writes or ended the process. The list of children to keep ended at the parent's own replica, which until then had always been gone.

A model that tested the fix found two stalls, in any network that had once been restored. A returning member never got to forget, since it loaded each large namespace that its leader woke, and an empty replica now loads none.
A newcomer to a child waited for a stalled parent, because of a seat that its node had left long before. Such a seat no longer counts once a replica above the child has caught up since.

## What is left

A voter that was in the middle of a catch-up [has a rule of its own](broken-catch-up-keeps-lost-entries.md).
A member whose backup holds a lost child that had also moved keeps that child, since it may be alive. So does one whose parent has too many children for one offer. It then takes no offer for the parent, and its log says that it needs an empty folder.

## The tests and the cost

`traps/lost_backups.rs` has a script for each rule, which fails without it, and the model `Eras` loses a write without either of the first two.
A member whose data is older than the last restore copies the whole committee, unless the leader still has its log. A folder whose journal holds one of the two new records does not open in 0.3.0.
