# A gateway's reads stopped for as long as its writes went on

Scripts: `writes-keep-reads-waiting`, `cut-follower-keeps-reads-waiting`
State: fixed

A model that tested 0.7.0 before its release found it, and 0.6.0 has it too. Two of five members were down for 3 s. A gateway at their site then gave its follows nothing, and its reads timed out, while four or more writes a second to that committee passed through it. From 50 nodes on, one follower that was cut off from its fellows was enough.

## Cause

A quiet committee's writes go to its leader, and its reads to the nearest member. When that member failed, the gateway asked only the next best, which was dead too. It asked again only once the route had stalled, and each receipt from the leader put that off.

## Fix

A route that has no member asks again four times a second, whatever else it hears. It costs nothing while there is a member. The test is `writes_that_go_to_the_leader_do_not_keep_a_gateways_readers_waiting`.
