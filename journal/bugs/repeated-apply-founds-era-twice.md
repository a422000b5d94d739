# A repeated `apply` founded a committee again after it had moved

Scripts: none
State: fixed

The simulator found it, in restore 420076287. A recovered roster's committee moved to other nodes. Two of its first members were put back from images that were older than the decree, and the plan was applied again. They loaded the seed, and when the present members were lost, they made a cold start with a copy of the third. Entry 12 was given twice in one era.

A node takes a decree's seat only once, but an image forgets that it has. A repeat now asks the nodes for their charters, and seeds no committee that has changed its members. Its leader admits whoever is still missing. The test is `a_repeat_does_not_found_a_committee_again_once_it_has_moved`. It costs a repeat one more round of questions.

If no node that answers knows of the move, this is the second of the stated limits.
