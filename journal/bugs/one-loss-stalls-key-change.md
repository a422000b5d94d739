# One lost member stops a committee of three whose other member is replacing its key

Scripts: `one-loss-stalls-key-change`
State: fixed

A model that tested keys found it, in five runs of five. A member is killed once the change of seats has begun. The two other nodes are whole, and save nothing until it returns. Neither a vouch nor the manual's swap of key files helps.

The committee then needs a majority of both sets. The old set needs the node's old key and the new set its new one, and the node runs under only one at a time.

A cure in consensus needs one process to hold both seats, with two identities on its links, and was not built. `rotate-key` now refuses unless each of the node's committees keeps a quorum without it and any one more member. So the limit that is left is that a member of a committee of three cannot replace its key, and that a committee of five outlasts one loss in those seconds, and not two.

The script now plays both sizes. The test is `a_committee_of_three_has_no_member_to_spare`.
