# A busy committee's lead passed back and forth without end

Scripts: none
State: fixed

The simulator found it, when `a_full_link_is_not_taken_for_distance` was run with other values of `STAGE_SEED`. Two members handed the lead to each other every 0.7 s for as long as the load lasted. Nothing was lost, and each handover held writes up.

A busy leader hands over to the member with the shortest path to the writers, and it took the writers to be at the member that forwarded their writes. A gateway whose site has no member uses any member but a busy leader. So its writes moved away from each new leader, which followed them.

Only writes from a member's own site now place writers there. With none, the round trip to a majority decides alone.

`the_lead_does_not_chase_writers_whose_site_has_no_member` needs no full link, and fails without the rule. The lead no longer moves toward writers whose site has no member, but it never knew where they were.

## A script that depended on its seed

`the_lead_goes_to_the_shortest_path_and_then_stays` failed with most other seeds, and there the script was at fault. It let each delay vary by half, and demanded that three round trips tell two paths apart that differ by a tenth.
In 80 such runs, 70 went to the shortest path and stayed. The script now has steady delays, and `jitter_seldom_moves_the_lead_from_the_shortest_path` counts the outcomes of 32 runs with jitter. `so_it_does_while_delays_vary` keeps the first form, with its one seed.
