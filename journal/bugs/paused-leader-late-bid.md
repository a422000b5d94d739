# One paused host let a bid land after the close

Scripts: `paused-leader-late-bid`
State: fixed

A model that tested clocks found it. The leader's virtual machine was paused for 4 s, which its idle followers did not notice, or for 40 s while a follower was down. A bid that was signed after the close was then saved, and an expired token read it.

The leader carried its members' readings forward by its own monotonic clock, which had stood still too. So one stopped clock made all three early, and the leader saw no doubt.

A paused host cannot notice its pause, and a follower cannot refuse the batch: a stamp that is early looks like one that was delayed, and the batch could be committed in a later term anyway.
So a write that a closing time or an invitation's expiry could bar now waits until a majority have answered a question about the time that left after the write came. The questions are for each pair of nodes, at most one a millisecond, and overlap.
A member's reading counts as absent if its link has broken, if it has not answered for a second, or if another's time has leapt since. Otherwise a member that had just died would outvote the one that knows better.

A read leaves nothing behind, so it is judged afterwards. A member that finds a stamp over a second early tells the time before it signs. Whoever makes the certificate then ends the follows, and turns away the ranges, whose tokens may have expired.

At first a whole quorum had to answer with a time within the bound. Of four members, or in a move, one that was down and one with a fast clock then held such writes up for good. It is enough that the others are no quorum.

Each script of `traps/pauses.rs` fails without its rule, and random runs now pause hosts.

Such writes take one more round trip from the leader to its nearest majority, with no flush in it. A writer that is bound by round trips therefore saves fewer. In the simulator, 20,000 ordered writes took 1.8 to 2.6 times as long with round trips of 40 to 300 ms,
and a model that tested real nodes saw 2 to 4 times fewer saved. Other writes, and reads, take no longer. A pause of under a second still passes, as a step of that size does.
