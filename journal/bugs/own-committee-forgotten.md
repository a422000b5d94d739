# A change of leader forgot the namespaces that waited for a committee

Scripts: `own-committee-forgotten`, `placement-forgotten-at-handover`
State: fixed

Models that tested the core and the operator's tools found it. Most of 1,500 namespaces that were created with `--own-committee` never got one, because their leader was restarted just afterwards.

The waiting list was in the leader's memory, and only a request for a namespace added it. Now every member notes the wish in a row as it applies the entry, and each review hands the open ones to the committee's leader, and drops those that are met.

`traps/placements.rs` has the script. The cost is one row for each namespace until its birth. The first start on older data finds the wishes that an earlier release held only in memory, as `a_wish_for_a_committee_that_only_an_older_leader_knew_of_is_met` shows.
