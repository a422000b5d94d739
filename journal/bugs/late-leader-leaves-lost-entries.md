# A child kept lost entries when it got its leader late

Scripts: none
State: fixed

The simulator's random restores found it, in seed 120004534. A member was put back from a backup of a lost history, and was admitted to a child that had been born since. It then held lost entries at the numbers of saved ones, and counted as caught up.

## The cause

A [discarded](lost-backup-replaces-saved-writes.md) parent spares the namespaces of its children on that node, and an empty child drops them itself when it first hears a term from after the leap.
It does not if a replica above it has caught up since, which stands for a clean index. This child had no leader until its parent had caught up, so neither dropped them.

## The fix

A discarded parent no longer spares an empty child that was born after a restore and has heard of no term.

Discarding such a child with its parent was tried first. That left a tombstone, so a child that was then abandoned and born again never got its member back, in two of 2,000 seeds.

## The test and the cost

`a_child_that_gets_its_leader_after_its_discarded_parent_has_caught_up_keeps_no_lost_entries` fails without the rule, in both orders. The model has no children's entries. Such a member copies the whole child.
