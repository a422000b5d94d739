# A move after a restore handed a namespace to a child that nobody held

Scripts: none
State: fixed

The simulator's random restores found it, in seed 120001050. A node that had been off during a restore told a follower of a child that the restore had lost. The committee then moved, and that follower came to lead it.
It recorded the child as one that lived elsewhere. Nobody served the namespace again, and the old members dropped all that had been saved in it.

## The cause

A member learns a lost birth if the child has the parent's members, so that the child [can be born again](lost-charter-erases-restored-committee.md). Only a leader acts on that, and only while the members are the same.
Afterwards the birth looked like that of a living child. [Newcomers forgot such births](lost-birth-strands-namespace.md), but members that had sat through the restore did not.

## The fix

Each member looks through the births again when its committee gets a new charter. It forgets one from before the restore that its log lacks, if the child has never moved and no longer has the parent's members.

## The test and the cost

`a_follower_that_has_learned_a_lost_birth_hands_it_no_namespace_after_a_move` fails without the rule. The model has no directory of births.
The node that knew of the child still does not serve its namespaces, as after any such move.
