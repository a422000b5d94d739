# A member that was paused during a move erases the last copy as it wakes

Scripts: `paused-member-erases-last-copy`
State: open

A model that tested the fixes to recovery found it. docs/storage.md promises that a member that was away during a move keeps its copy until the present members have served it each namespace's head.

A node is paused, and the operators move a namespace away from it. The new members later lose their disks. The node wakes, leaves the committee within milliseconds, and erases its copy. After the recovery, 20 of 25 saved writes are in no log and no archive. It showed in 6 of 6 runs in which the move followed the pause at once. In one of them the node woke 50 s later, and in one only after the recovery. With a wait before the move, it showed in 1 of 3 runs. A node that is stopped and started loses nothing. 0.5.0 has it too, so the fix of `first-step-erases-last-copy` is incomplete.

The cause comes from reading and from the node's log. `was_away` in crates/core/src/member/committees.rs is false for a replica that has had a leader and holds the move's joint configuration. A paused node gets that entry from its socket's buffer, however long ago it was sent. So `retire` takes old news for a handover that it has just seen, and asks for no proof.

Also look at a member that is cut off between a move's two steps, and at one whose disk hangs during a move.
