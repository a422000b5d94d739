# One random restore in 2,500 stalled or replaced too much

Scripts: none
State: fixed

Of the 40,000 restores from 920000000 on `92094df3`, sixteen failed. The first guess blamed the quieter pings and dials of that build. None was due to those: fourteen came from nodes that replace their keys.

| Seeds | Cause | Cure |
|---|---|---|
| 920003510 and nine more | `recover apply` sent the roster's writes through any node. One whose new key the recovered roster lacks takes a request and can pass it to nobody. The client waited at three such nodes, longer at each, until `apply` gave up | Every other try goes through the new members (`apply_reaches_the_roster_past_nodes_whose_new_keys_it_has_lost`) |
| 920002416, 920014090, 920022446, 920027364 | The judge was wrong. A committee of three lost a member while its joint charter still named another's former key, so it had [lost its majority](../replacing-keys.md). The judge took the two keys for one sound node | A seat under a former key is dead while a charter names it, as one under a former disk already was |
| 920030724 | A node that had been put back from a copy was made a voter on its word that it had rejoined, which was not yet on its disk. After a power cut it was a copy again, which takes no vouch | A copy stays gated until its rejoin is flushed (`a_copy_becomes_a_voter_only_once_its_rejoin_is_on_disk`). That costs a copy one flush |
| 920018932 | [A second plan dropped what an interrupted one was to repeat](second-plan-drops-repeats.md) | |
