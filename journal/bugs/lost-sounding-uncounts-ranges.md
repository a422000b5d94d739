# One lost sounding left a gateway's ranges uncounted for good

Scripts: none
State: fixed

A model that read the code found it. It was not shown on real processes.

A member counts the large ranges that it has sent until a sounding comes back behind each, so that they cannot fill its link. One that is overdue lapses, and that gateway's next ranges do not count until it has arrived.
If the answer was lost on a link whose break only the gateway saw, it never arrived, and nothing removed it.

Soundings come back in order, so the arrival of one now removes that gateway's earlier ones. `a_gateways_ranges_count_again_though_one_sounding_never_came_back` fails without that. It costs nothing.

That window has since been [replaced](../pacing-readers.md), along with the tests of its own workings.
