# A lost child's entries spread through its parent, and replaced saved writes

Scripts: `lost-backup-brings-lost-child`
State: fixed

A model that tested [the fix for lost children](lost-backup-replaces-saved-writes.md) found both, and that fix had brought them in. Two members were put back from backups beside a third that kept its disk, and at least one backup held a child that an earlier restore had lost.
The parent was copied onto that child's entries. Either the copy failed its check for ever, and the parent had no quorum, or it passed, and the member gave the lost entries to the next one that caught up.

The leader learned the lost birth, and proposed to carve the child out again. That could not commit before the others had caught up, so its offers named the child as one that was being carved out. A member took that to mean that its old replica of the child was good.

An offer now gives the term of each such carve-out. One from after the leap bears the child anew, so the member gives up the old replica and its entries first.

`a_carve_out_that_is_proposed_again_spares_none_of_the_lost_childs_entries` fails without the rule. It changes a message between nodes, and costs nothing else. The model has no children's entries, so it lacks the rule.
