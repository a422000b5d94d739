# A node that one peer refused read the roster without end

Scripts: none
State: fixed

Storm 950057720 on `65b60282` found it: an idle network kept flushing. The first guess blamed a dormant seat's journal, as in an earlier storm.

A node's next key was listed and never started, so the key that it ran under was retired. It was still a learner, which only that committee's members knew. They kept it as a peer, and other nodes refused its dials.
Each refusal made it read the roster, which the members let it do. A fresh read costs the roster's committee a batch, so that flushed six times a second.

Only a peer's first refusal now calls for a read. The test is `a_node_that_one_peer_keeps_refusing_does_not_keep_reading_the_roster`. The fix costs nothing.
