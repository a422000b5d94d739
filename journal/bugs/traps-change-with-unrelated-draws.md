# Traps failed after changes that had nothing to do with them

Scripts: none
State: fixed

CI found it, more than once. Under eight other values of `STAGE_SEED`, 14 of 663 traps failed at least once.

All delays, keys and IDs came from one random stream, so one more message anywhere changed every later draw. Each link, each lane of each node, each user and the scripts' keys now have a stream of their own (`draws_on_one_link_leave_those_of_other_sources_alone`). That only limits the spread: a new message still shifts its own link's delays. So each trap was also made to hold on any seed.

| Trap | Cause | Cure |
|---|---|---|
| Two on vouches, and one on a new disk | The simulator kept a connection to a process that had ended, and answers were lost in it | A new connection ends those that the peer has left, as on real nodes. Ending only those that were lost in silence left 2 seeds of 20 failing |
| `no_kind_of_message_has_an_effect…` | Word of an earlier broken link counted as an effect | The restarted node first pings every gateway. Pinging only the forgeries' target left 6 of 20 failing |
| `a_gateway_whose_member_was_the_frozen_leader…` | A split vote used up the wait | The same 130 ms count from the term that elects, and only one vote may be split |
| `a_gateway_checks_a_herd…` | Jitter let 56 writes through in place of 40 | Delays are steady, and the bound is the same |
| `a_former_member_of_a_longer_roster…` | Stages of decrees ignored the seed that `needs` had moved to | They take it |
| `trap_32_leaders_that_see_the_same_empty_node…` | Leaders draw lots, and 2 runs of 20 took more than 8 moves | The mean of 16 runs must be at most 7, and none may pass 16. Without the rule it is about 17 |
| `so_it_does_while_delays_vary` | It demanded of one run what holds in 100 of 120 cases | Its sibling judges 64 runs, not 16, by the same bound. `one_lucky_round_trip_does_not_move_the_lead` forces the race that the rule on jitter is for |

Three traps showed a real fault, which is that [news came from two fixed peers](replaced-committee-never-asks-informed-node.md). Another showed [a needless handover](full-link-moves-the-lead-once.md).

A second model checked these changes, and found three looser than before. The caps on split votes and on moves come from that, and the 64 runs last 45 s each, as the deleted test did. They take about 200 s of CPU. A further check, that the lead never stays on the longest path, was tried and taken out. In 1 of 128 cases a leader recalls two lucky round trips of its own, and stays. `needs` still accepts a rule that matters on one seed of eight, and `a_members_own_readers_do_not_keep_it_catching_up` relies on that: it once found none.
