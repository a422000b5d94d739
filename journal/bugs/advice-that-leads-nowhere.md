# Two stalls had no advice that could be followed

Scripts: `status-cites-missing-section`
State: fixed

A model that tested the operator's tools suspected both, and three real nodes showed them.

**With one member on a copy, one healthy and one dead,** `status` said only that the committee waited for the dead one. It named copies only when they were a majority, so nothing said why two running members were too few.
It now names the copy, and the manual says what to do if the third never returns. The test is `a_copy_that_waits_for_an_absent_member_is_named`.

**After `--new-disk` on a disk that was over half full,** the node copied until the disk was nearly full, and stopped. Its log said to delete the old data once `status` was healthy, which could never be, and `node doctor` said to drain the node.
Both now say to move that folder, or to delete it while every committee has a quorum. The node then goes on by itself, as it did before. The test is `a_full_disk_is_blamed_on_the_data_that_was_set_aside`.
The node does not delete the folder itself: it cannot tell which committees damaged data belongs to, and that data may be their last copy.
