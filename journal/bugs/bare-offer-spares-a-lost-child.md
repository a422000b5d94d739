# A parent was copied onto a lost child's entries when its offer was too long to list the children

Scripts: none
State: fixed

The simulator's random restores found it, in seed 133002974. One member came back from a backup that held a child which a restore had undone. The leader proposed to bear that child again, and the member copied the parent onto the lost child's entries. It later led the new child, and a saved entry's number was given to another write.

## The cause

A member gives up a lost child when an offer carves it out again after the leap. It did not look at a bare offer, which leaves out the list of children when that is too long. The rule that holds a parent back beside a lost child let that offer pass, since it named the child as one to come.

## The fix

A bare offer that carves out that very child after the leap now ends the lost one too. If it carves out only a prefix above the child, nothing shows whether the child lives, so the parent waits as it does beside any such child.

## The test and the cost

`nor_does_it_in_an_offer_that_is_too_long_to_list_the_children`, in `traps/lost_backups.rs`, fails without the rule, and so does the seed. No script shows the second case. The model has no offers.
In that case a member may wait where it went on before, and its log says which child is in the way.
