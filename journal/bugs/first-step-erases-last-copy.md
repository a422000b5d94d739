# A former member erased the last copy as soon as it started

Scripts: `first-step-erases-last-copy`
State: fixed

A model that tested recovery found it. A member was switched off and replaced, and its successors then lost their disks. The manual's first step starts every node. The former member heard of the move and forgot the namespace, and 20 of 25 saved writes were in no file.

A handover proves only that its members once held the data. Reordering the manual would not help a node that restarts by itself, and an archive at each move would keep deleted payloads for ever.

A member that took no part in the move now asks for each namespace's head, as a client would, and forgets the committee once a majority has certified them all. One head for each committee would miss a child that was born while it was away. The same goes for a child's namespaces in which it never had a seat, and after every restart. It gives up its vote at once, but ends its replay before it drops the replica.

The cost is one read of each namespace, at up to 2,560 a second. A node that was retired while away is served by nobody, so it keeps its copy until its operator deletes the folder.

The tests are `a_member_that_was_replaced_while_away_keeps_its_copy_until_its_successors_serve` and `it_ends_its_replay_before_it_gives_up_its_seat`.
