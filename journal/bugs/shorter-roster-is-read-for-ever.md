# A former member read a recovered roster for ever

Scripts: none
State: fixed

A random restore found it before any release had decrees. A node read the roster 70 times a second, and a repair that it led never ended.

## The cause

A node took the size of the roster that it had applied as a member for the least that the roster holds. After a decree the roster can be shorter.
The node was then behind for good, and a node that is behind posts none of its own records.

## The fix

That size is good for one read that succeeds, as a peer's word is. The test is `a_former_member_of_a_longer_roster_stops_reading_it`.
