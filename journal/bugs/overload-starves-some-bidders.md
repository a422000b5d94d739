# An overload starved the bidders of the busiest gateways

Scripts: `overload-starves-some-bidders`
State: fixed in part

A model that tested 0.6.0 on 1,200 nodes offered 200,000 bids a second. The median wait was 0.5 s, while over 1% of the bids waited 20 s or more, until the overload ended.

Every gateway had the same credit, and every connection the same turns, so the heavy and the far ones bore the whole deficit. A client that had been refused eased its brake only with answers, which then took seconds. A committee could also have only 29,127 bids on their way.

Gateways now split an overloaded namespace's credit by their backlogs, once the network is at version 13, and serve their oldest writes first. Brakes ease by the clock, in Rust, Python and TypeScript.
`traps/even_waits.rs`, `a_backlog_does_not_cycle_through_a_follower_that_has_no_room` and the tests of the pool and the brakes cover the rules.

On separate machines no second was uneven any more. **Where the links are what is full, the script is not reliable:** it passed 8 of 14 runs on a crowded host, and 0.6.0 passed 2 of 5. Leaders hand over there, which took 3 to 8 s behind the full links, and in four runs bids timed out. None did on 0.6.0.

A leader may hold twice as much in its queues, and a light bidder is sure of a smaller share beside a flood. [The design's page](../fair-overload.md) has the figures and what is left.
