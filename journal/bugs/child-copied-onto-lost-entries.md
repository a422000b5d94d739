# A living child was copied onto the entries of another history

Scripts: none
State: fixed

The simulator's random restores found it, as a number that was given twice. A member of a child held other entries than its leader at the same numbers, and once most members were like it, readers got lost entries in place of saved ones.

A child starts from what its parent has left in the index, and a catch-up copies only the entries beyond those. A member that was admitted to a child dropped them only if the parent's log ended before the child's leap.
But the parent may itself have been restored, to another history than that from which the child was born. The member now drops them too if the parent has leapt since the birth.

The test is `a_living_child_is_not_copied_onto_a_parent_that_was_restored_to_another_history`, which fails without the rule. The cost is that such a member copies the whole child.
