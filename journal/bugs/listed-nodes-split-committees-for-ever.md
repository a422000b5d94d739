# Nodes that never ran split the network's committees

Scripts: `listed-nodes-split-committees-for-ever`
State: fixed

A model that tested rights found it. One operator listed 500 nodes that did not exist, and three real nodes kept 176 seats each for good, since committees never merge.

The network was sized by its listings. It is now sized by the founders, the nodes that hold a seat, and those that have answered the leader, which tries 64 unknown listings in each review.
The same nodes come first as candidates, and are the only witnesses of a partition, so false listings no longer delay a repair.

`traps/unfinished.rs` has the script. A network that grows splits up to one review later.
