# After a restore, namespaces went to a child that nobody held

Scripts: `gateway-keeps-lost-child`
State: fixed

A model that tested restores found both ways. In each, a restore had lost a child's birth, new writes were saved, and the parent then recorded a child that no member had. Nobody served its namespaces again. Both came with [the fix for lost charters](lost-charter-erases-restored-committee.md), and 0.3.0 has neither.

## A newcomer knew the birth

A node without a seat had learned the birth before the restore. It later joined the parent and came to lead it. The members judge a birth only while it is news, so the newcomer never judged this one. The child did not have the parent's present members, so it took the child to live elsewhere.

A member that took its seat after the restore now forgets such children when it has caught up, unless it sits in one or has heard one's leader. They are then news to it, as to the others, and a living child's leader tells it again.
Members that sat through the restore keep what they know, since that is how [a living child](restored-parent-forks-living-child.md) is recorded.

Having the leader pass over the birth without forgetting it was weighed. Its own gateway would still have sent clients to the lost child, and it would have gone on telling other nodes of it.

## A power cut during the second birth

A birth is certified only once the child has committed, so a leader recorded any birth that had a certificate. A child that is born again has its certificate from the lost history, and was recorded while it was only in its members' memory. After a power cut each applied the carve-out and the record together, and made no replica.

A leader now waits for such a child to commit, as for any other.

## The tests and the cost

`a_newcomer_that_knows_a_lost_child_hands_it_no_namespace` and `a_power_cut_while_a_child_is_born_again_loses_nothing` each fail without their rule. The model has no directory of births, so it holds neither rule.
After a restore, each replica looks once through the committees under it, at each start.
