# A distant leader keeps the lead for ten minutes

Scripts: none
State: fixed

The simulator found it. After members began to [recall their shortest round trips](full-link-moves-the-lead-once.md), `jitter_seldom_moves_the_lead_from_the_shortest_path` settled in only 100 of 128 cases. In 27 of the others, the most distant member still led after 2 s.

A leader judges another member by its second best round trips, and counts a repeated figure once. Every survey now told the same recalled figure for a trip to the leader, so a second came only when a trip beat the record. Behind a full link none does, until the record is forgotten after ten minutes.

For a trip to the leader, the one figure now suffices. It counts in the leader's own path too, so luck favours neither. `a_distant_leader_hands_over_though_no_round_trip_beats_those_that_are_recalled` fails without the rule. The first trap settles in 107 cases, and in none does the distant member still lead. The fix costs nothing.
