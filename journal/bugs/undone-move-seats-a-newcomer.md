# A newcomer that knew an undone move handed namespaces to a lost child

Scripts: none
State: fixed

The simulator's random restores found it, in seed 133001481. A restore had undone a move onto one node, and a carve-out after it. That node had been off, and knew of both. The committee then moved onto it again, beside another third member, and it came to lead.
It recorded the lost child as one that lived elsewhere. Nobody served those namespaces again, with all that had been saved in them.

## The cause

[A newcomer forgets the births](lost-birth-strands-namespace.md) from before the restore that its log lacks. It tells when it got its seat by the first charter that names it. Here that was the undone move's, which gave it the same member number. So it took itself for a member that had sat through the restore.

## The fix

A charter says when a member got its seat only if the member votes in the configuration that it has applied, and the directory's charter of that generation agrees with the log. Any other member counts as a newcomer.

## The test and the cost

`a_newcomer_that_an_undone_move_had_seated_too_hands_no_namespace_to_a_lost_child`, in `traps/lost_births.rs`, fails without the rule, with and without a power cut after the move. The seed passes now. The model has no directory of births.
The node still knows the undone move, and needs an empty folder.
