# A lost birth passed for that of a new child of the same name

Scripts: none
State: fixed

The simulator's random restores found it, in seed 120006783. A restore had undone a carve-out. The parent then moved, and carved out the same prefix again. A node that had been off told two members of the lost birth, in the milliseconds between the carve-out and its certificate.
They kept it, and gave it to clients. The new child's certificates did not fit its members, so a client caught an honest node lying. Nothing was lost.

## The cause

A member [ignores a birth from before a restore](lost-charter-erases-restored-committee.md) that has other members than the parent, but only if its log lacks that child. The log had the new one.

## The fix

While the log is bearing a child, a member also ignores such a birth if it has neither that child's members nor the parent's.

## The test and the cost

`a_lost_birth_does_not_pass_for_that_of_a_namesake_with_other_members`, in `traps/lost_births.rs`, fails without the rule. The seed passes now. The model has no directory of births. No cost is known.
