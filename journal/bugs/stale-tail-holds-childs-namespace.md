# A parent's stale tail kept a member from copying a child

Scripts: none
State: fixed

A random restore found it. A member came back from an image whose log of the parent ended in an uncommitted write, before a carve-out.
The child held the roster, and needed that member for a cold quorum. The parent needed a clearance from the roster. Both waited for ever.

## The cause

A member checks its tail into the namespaces' tips, and a tip belongs to one committee until it is applied or rewound. A parent with no leader does neither,
so the child's catch-up waited for the tip. It takes no restore: a member that misses a birth while the parent then loses its majority waits in the same way.

## The fix

A replica that has no leader, and whose log lacks something that its committee has certified, rewinds its uncommitted tail. It cannot lead, and checks the tail again once it has a leader.
The test is `so_does_one_whose_log_of_the_parent_ends_in_a_write_that_it_has_not_seen_committed`.
