# `apply` assumed what it could have asked

Scripts: `apply-says-begun-without-majority`, `repeated-apply-needs-room-twice`
State: fixed

A model that tested recovery found both. Two new members got new disks again during `apply`, which said that the era had begun, and let the survivor forget its data with no archive. And a repeated `apply` demanded an archive that the first run had not needed, on a disk with no room for it.

A node answered `Done` whether or not it had a seat. It now says when the decree names another disk. Without a seated majority `apply` says to plan again, unless the committee already has a leader.

A repeat skipped the checks, and so assumed that the seed lacked something of every node's. It now asks the nodes that have yet to touch the range for their holdings. Once seeding has begun, one node's refusal is reported at the end, and stops no other.

The tests are in `decrees/repeats.rs`.
