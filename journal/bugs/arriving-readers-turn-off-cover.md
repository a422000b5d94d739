# New readers took a deputy's cover from all

State: fixed, by the deletion of deputies

A model that tested 0.6.0 found it. While readers kept arriving at a gateway, a stall of its member reached those that were there, as if it had no [deputy](../deputies.md).

A gateway dropped a deputy's pages while any follow of the namespace was not yet granted, and a stalled member grants none.

Deputies showed no gain on separate machines and were [deleted](../mechanisms-on-trial.md), together with the script. So no reader has cover now, and a stall lasts until the gateway leaves its member.
`a_follower_that_stalls_is_left_within_half_a_second` bounds that wait.
