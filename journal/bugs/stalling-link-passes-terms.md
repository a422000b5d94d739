# One leader stepped down and was elected again without end

Scripts: none
State: fixed

The simulator found it (seed 81067380). One member of three was down, and the link from the other to the leader stalled for seconds at a time. The terms grew by one every 4 s.

A leader steps down when no quorum has answered for 1.5 s. It was then the only one that could win, and won as soon as the link moved. A member whose build rejects the leader's batches caused the same loop, since it does not answer for 3 s after each.
The simulator had stopped counting terms while such a build ran.

A leader that has had to step down now waits twice as long for answers, up to 12 s, and one doubling lapses each minute. The simulator counts terms under a faulty build too.
That showed five members who took turns, each with its own wait (seeds 97041405 and 97058722). So a leader also doubles its wait for each earlier term whose entries are still uncommitted, as `leaders_that_one_needed_member_rejects_in_turn_hold_few_elections` demands.

`a_leader_comes_to_wait_for_a_quorum_whose_link_keeps_stalling` and `a_member_that_keeps_rejecting_one_leader_elects_it_less_and_less_often` fail without the rule.
`a_leader_waits_for_a_slow_catch_up_that_its_quorum_needs` now passes with any of these rules or its own, so it takes them all away.

A leader that is cut off again within minutes says so later. Followers that lose it go by their own pings, so it is replaced as soon as before if they are a majority.
If they need the vote of one that it still reaches, they wait until it steps down: a model that repeated such a cut on five members saw 3.0, 4.4 and then 12.1 s.
So the longer wait [does not count if others could elect without it](patient-leader-delays-failover.md). For a time a handover ended it instead, which let handovers over a stalling link undo it again and again. A committee that can commit nothing still holds an election about every 15 s, in case another leader does better.
