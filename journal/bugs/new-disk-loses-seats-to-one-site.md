# A full node that got a larger disk did not get its seats back

Scripts: `new-disk-loses-seats-to-one-site`
State: fixed

A model that tested the fixes to repairs found it on real processes. The only node of one site filled its disk, and was given a large one. Its seats went to a node in another member's site, which then held a majority. Nothing was lost.

For a day, a leader [ranks a node that has had no room after every other](two-small-disks-starve-repair.md), however the members are then spread. It remembered the node, though it was the disk that had no room.

It now remembers the disk. The test is `a_node_that_was_too_small_gets_its_seat_back_with_a_new_disk`. A new disk that is too small as well is filled once before the leader turns elsewhere.
