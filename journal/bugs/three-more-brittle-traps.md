# Three more traps depend on their seed

Scripts: none
State: fixed

The simulator found them, when all traps ran under 20 other values of `STAGE_SEED`. None showed a fault of the product.

| Trap | Failed on | Cause | Fix |
|---|---|---|---|
| `a_node_that_was_retired_after_the_backups_gets_no_seat` | About half | The retired node had heard of its retirement, and was a second witness. | It is cut off until the plan. |
| `the_lead_does_not_chase_writers_whose_site_has_no_member` | One | Two followers had measured 13 and 15 ms for 20 before the script removed the jitter. | There is no jitter from the start. |
| `a_member_that_has_missed_a_log_time_that_ran_ahead_follows_a_leader_that_needs_it` | One | Without the rule, the member's clock mostly made up a gap of 10 s in time. | The gap is 20 s. At 13 s and 16 s the outcome still varied. |
