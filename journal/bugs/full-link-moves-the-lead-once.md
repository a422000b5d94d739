# One slow round trip is taken for distance

Scripts: none
State: fixed

The simulator found it, when the traps ran under other seeds. In `a_full_link_is_not_taken_for_distance`, five members are equally close, and the lead changes hands under a load that fills the leader's link. On 1 seed of 30, the new leader hands over once more, 6 s later, because "another member has a shorter path". Nothing is lost, and writes wait about 80 ms.

A new leader's own round trips pass its full link, so it recalls those that it measured as a follower. It kept only the latest to each member. With `STAGE_SEED=1200` its last survey had met a queue, and it recalled 4 ms where the others had 1 ms. It now keeps the shortest of ten minutes. A route that grows longer is therefore believed up to ten minutes later. The trap then passed on 201 seeds, and `nor_is_a_queue_that_the_next_leaders_last_round_trips_met` keeps the one that was traced.

The first guess, from reading, blamed the trip between the old and the new leader, which has always passed a full link. The trace showed that trip at 78 ms, and that it decided nothing.
