# Members that could elect nobody made a patient leader step down

Scripts: none
State: fixed

A model that read [the fix for patient leaders](patient-leader-delays-failover.md) suspected it, and simulator scripts showed it. Two members of five had no leader, because they heard nobody or were gated. When the answers of a third were held up for some seconds, the leader stepped down, though nobody could replace it. Nothing was lost.

A follower took each request for a pre-vote as the word of a rival. Such a request shows neither that its sender hears, nor that its vote counts.

A member without a leader now answers a denied pre-vote with `Stranded`, which carries its standing. A follower counts only those, and only while both of them are ungated.

`members_that_hear_nobody_end_no_leaders_patience` and `members_that_are_gated_end_no_leaders_patience` each fail without their rule. Both passed on the old code once followers doubted no leader, so the doubt was the cause.

It costs a new kind of message between nodes, one for each denied pre-vote, and a round trip before a doubt. A member that cannot campaign no longer counts as a rival, so a failover that needs its vote waits for the leader's patience to end. The model has no pre-votes, so it lacks the rule.
