# An overload starved the bidders of the busiest gateways

Scripts: `overload-starves-some-bidders`
State: fixed

A model that tested 0.6.0 on 1,200 nodes offered 200,000 bids a second. The median wait was 0.5 s, while over 1% of the bids waited 20 s or more, until the overload ended.

Every gateway had the same credit, and every connection the same turns, so the heavy and the far ones bore the whole deficit. A client that had been refused eased its brake only with answers, which then took seconds. A committee could also have only 29,127 bids on their way.

Gateways now split an overloaded namespace's credit by their backlogs, once the network is at version 13, and serve their oldest writes first. Brakes ease by the clock, in Rust, Python and TypeScript.
`traps/even_waits.rs`, `a_backlog_does_not_cycle_through_a_follower_that_has_no_room` and the tests of the pool and the brakes cover the rules.

A leader may hold twice as much in its queues, and a light bidder is sure of a smaller share beside a flood. [The design's page](../fair-overload.md) has the figures and what is left.
