# Ranges through a very distant member may never finish

Scripts: none
State: open for lack of time

A model that ran the simulator's scripts on other seeds found it. `uplinks::nodes_that_are_very_far_apart_slow_their_readers_only_at_first` failed with `STAGE_SEED=2`, and passed with eleven other seeds.

The gateways there reach only one member, whose messages take 250 to 750 ms. If that member gives up the lead, each range goes through it to the leader and back, and meets the gateway's limit of 3 s. They were not all read in a minute. It was not traced further, and has not been seen on processes.
