# A round of catch-up took as long as the committee was large or old

Scripts: `quiet-namespaces-stall-catch-up`, `old-ids-stall-catch-up`
State: fixed

A model that tested storage restarted a follower of a busy committee, which never caught up. Each round took about 30 s, by which time the leader's log had moved past the offer.
One committee had 300,000 quiet namespaces, and the other one namespace with a retention and 1.5 million past writes.

In both, what was not wanted filled the pages, and each page took a round trip. A list looked at 1,024 namespaces, changed or not. A copy of trimmed entries went through every ID that the namespace had ever had.

A list now passes over 256 quiet namespaces for each that it could hold, and a page of floors is as long as a page of entries. A copy finds the first automatic ID that it may need by a binary search,
starts its policy entries at the gap, and counts an ID that is not wanted as a 32nd of one that is. Named IDs have no order, so they are all still read, about 600,000 for each round trip.

`quiet_namespaces_do_not_fill_a_list` and `a_short_gap_is_copied_without_reading_a_long_past` show them. One answer can now take the source a few hundred milliseconds to read.
