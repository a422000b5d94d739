# Members that a recovered roster did not list were neither found nor replaced

Scripts: none
State: fixed

The simulator found both faults. A roster that comes from an old backup lacks the nodes that joined later, though other committees still seat them.

| Restores | What showed | The fix | The test |
|---|---|---|---|
| 420026300, 420071889, 420079695 | A later plan never asked those nodes, took their committee for lost, and was refused by its other members | A node also names the peers that its roster lacks | `a_later_plan_finds_members_that_the_recovered_roster_does_not_list` |
| 420014614, 420020843, 420032952 | A leader planned nothing for a committee with an unlisted member, and nobody could retire that member | It replaces one that is dead, or is silent and named lost | `a_lost_member_is_replaced_though_the_recovered_roster_does_not_list_it` |

A plan for the roster now waits for such nodes too, unless they are named lost.
