# A birth was never certified

Scripts: `full-leader-hides-child`, `catch-up-refused-for-ever`
State: fixed

The simulator found the first form (seeds 3223931 and 3181873), and a model that checked clients' records repeated both on real processes. A namespace stayed down after a carve-out, though all its members ran.

The parent's leader certified a birth only once its own replica of the child had committed. That replica could be too full to follow, or cut off from the child's leader. Now it is also enough that it has been left behind for want of room,
or that another member answers its pre-vote by saying that the child has committed.

In the second form (seed 3973664) the child needed a member that first had to catch up in the parent. The source refused it the child's namespaces, because a later child above them was on record without that member.
A namespace is now served while its nearest child is not on record.

`traps/births.rs` has a script for each. Neither fix costs anything.
