# An idle leader with no majority stayed ready

Scripts: `ready-without-majority`
State: fixed

A model that tested the product in the field found it. Two minutes after both followers were killed, the leader's `/readyz` was 200, no alert had fired, and the next write failed.

There are no heartbeats, and a leader checked its quorum only when a batch or a follower gave it a reason. Its review did notice that too few members answered, but used that only to put off repairs.

That review now has the leader call the roll, and step down if no quorum answers. In the script it took 7 s. The step is one that Raft could already take at any time, so the model needs no new transition.

The test is `an_idle_leader_that_has_lost_its_majority_steps_down` in `crates/sim/tests/traps/idle.rs`, with and without its rule. A healthy committee sends nothing more.
