# After repeated partial cuts, a failover took 12 s

Scripts: none
State: fixed

A model that tested [the fix for a stalling link](stalling-link-passes-terms.md) found it, and that fix had caused it. Of five members one was down, and two could not reach the leader. They needed the vote of the follower that still could, and it gave none until the leader stepped down.

A leader that has had to step down waits up to 12 s for answers, in case its only quorum is slow. It could not know that another quorum was waiting for it to go.

A follower now notes the voters that tell it that they have no leader, [if they hear it and are ungated](false-rivals-end-patience.md). Once they would be a quorum with its own vote, it sends its leader `Doubt`, and the leader steps down unless a quorum answers in the plain 1.5 s.
A follower that is a quorum together with its leader sends none, so committees of three are as before.

`a_leader_that_has_grown_patient_and_is_cut_off_in_part_is_replaced_as_soon_as_any` took 12.0 s without the rule, and takes 1.9 s. Another script shows that a leader which does have a quorum stays.

That first made the lead go round every 1.7 s if two needed members rejected every leader's batch (seed 115011655). They had no leader, and could elect none that did better. So the wait still doubles for each failed term before this one, as `two_needed_members_that_reject_every_leader_are_no_reason_to_step_down_soon` demands.

While such a cut lasts, the leader asks its members once more for each round of pre-votes. I rejected ending a leader's patience once another has led: it would not help one that wins the lead straight back.
