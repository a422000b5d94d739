# A member that was too full to follow kept a moved namespace for ever

Scripts: `full-member-keeps-moved-data`, `small-disk-is-refilled-for-ever`
State: fixed

A model that tested the operator's tools found it. One namespace filled a member's disk, and was then moved to other nodes. That member kept all of it, fell behind in each of its committees, and was never replaced.

It drops every append, so it never recorded the child's birth, which is how a node comes to forget a namespace that has left. Repair kept it, since it answered every review.

A voter that is nearly full and has stored nothing of what it lacks for `dead_after` is now replaced, as a silent one is. It then forgets all of that committee's namespaces, and those that have moved away too.
A namespace can have moved only if there is another node, so this cures the fault wherever that node has room. Members that an operator has chosen stay.

A model that tested this fix found that the emptied node then had room, was chosen again to spread the members, and was filled again, without end.
For a day, a leader now treats a node that had no room for its committee as a spare (`a_node_that_was_too_small_is_not_filled_again_for_evenness`). A new leader does not know that, and may try once more.

Two other cures were weighed. Forgetting the namespace at once would break the replay of the batches before the carve-out. Trimming it would leave a hollow copy, which would count if the child moved back.

The test is `a_member_that_stays_too_full_is_replaced_and_drops_what_has_moved_away`. The space comes back only after `dead_after`, and the committee's other data is copied to the new member.
