# A member that was paused during a move erases the last copy as it wakes

Scripts: `paused-member-erases-last-copy`
State: fixed

A model that tested the fixes to recovery found it. docs/storage.md promises that a member that was away during a move keeps its copy until the present members have served it each namespace's head.

A node is paused, and the operators move a namespace away from it. The new members later lose their disks. The node wakes, leaves the committee within milliseconds, and erases its copy. After the recovery, 20 of 25 saved writes are in no log and no archive. It showed in 6 of 6 runs in which the move followed the pause at once. In one of them the node woke 50 s later, and in one only after the recovery. With a wait before the move, it showed in 1 of 3 runs. A node that is stopped and started loses nothing. 0.5.0 has it too, so the fix of `first-step-erases-last-copy` is incomplete.

A replica that had had a leader and held the move's joint configuration counted as a witness of the move, and asked for no proof. But a paused node gets that entry from its socket's buffer, however long ago it was sent, and one that is cut off between the move's two steps holds it too.

**The fix.** No node can tell how old such news is, and a time limit would miss a machine whose clocks were paused with it. So the exception is gone. Every member that a charter leaves out ends its replay, even if it is dismissed, and keeps its copy until the present members have served each namespace's head.

The cost is one read of each namespace by each member that a move leaves out. A retired node that is shut out before it has those answers keeps its copy until its operator deletes the folder.

The test is `a_member_that_misses_only_the_end_of_a_move_keeps_its_copy_too`, with a pause and with a cut. No test hangs a disk during a move.

The proof makes up for three other rules in their traps. Two of those traps now remove it first. `leaving_the_parent_too_takes_nothing_of_the_childs_last_copy` now needs the proof itself, so no test fails without `core.parents_spare_unproved_children`.
