# A tombstone kept a member out of a child that was born again

Scripts: none
State: fixed

The simulator's random restores found it, in seed 120005468. A restored member had discarded its replica of a child, to copy it afresh. A second restore then undid the child, and the member gave it up. When the child was born again, the member never took its seat, and the child ran on two of three. Nothing was lost.

## The cause

A lost child is given up without a tombstone, since it may be born again under the same member numbers. But the discard had already left one, and a seat with a tombstone is never taken again.

## The fix

To give up a lost child now removes the tombstone of the seat that is given up. Only a discard can have left that one.

## The test and the cost

`a_member_that_has_discarded_a_lost_child_sits_on_it_when_it_is_born_again`, in `traps/lost_births.rs`, fails without the rule. The seed passes now. The model has no tombstones.
If the node stops before its next checkpoint, the journal removes the tombstone for one run only. It is then kept out as before if the child is born again after a further restart.
