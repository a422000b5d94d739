# A disk with no inodes left stopped the node, and `doctor` called it fine

Scripts: `no-inodes-looks-roomy`
State: fixed

A model found this while it tried the product as an operator would. Only free blocks were counted.

A disk's room is now at most a segment for each free inode, less 32 inodes. So the rules for a full disk, the metric and its alerts apply before a file is refused. `doctor` names the inodes, and the message of a node that stops names inodes and quotas. A quota cannot be seen beforehand, and nor can inodes that go between two measurements.

The test is `a_disk_that_is_short_of_inodes_counts_as_full_and_the_doctor_says_why`.
