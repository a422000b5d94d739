# A member that rejected a batch elected its two holders in turn

Scripts: none
State: fixed

The simulator found it, in seed 118078766. One member of three had a faulty build and rejected a batch. The other two held that batch and could not reach each other. They took the lead in turn every 120 ms, and neither could commit. Nothing was lost, and the seed's full disk played no part.

The member that rejects a batch has no leader, so it grants any pre-vote. It shuns the sender for 3 s, but only the latest one, so each rejection freed the other. Shunning both would still have passed two terms every 3 s.

A member that has rejected an entry at one index twice now denies pre-votes to logs that reach that index, for 6 s after the rejection. The wait grows to 15 s, and ends once an entry there passes its check (`raft/src/rejection.rs`).
A shorter log never waits, so a faulty leader is replaced as soon as before. I did not make the denial last for good, since a leader may have a way past the entry, such as a catch-up.

`a_member_that_rejects_the_batch_of_two_that_cannot_meet_does_not_elect_them_in_turn` passes 12 terms in 2 s without the rule. The seed ran unchanged up to the first vote that the rule denied, and then passed.

An election that needs such a member's vote can take up to 15 s longer, even if the candidate holds another entry at that index. The model has no pre-votes, so it lacks the rule.
The rule also keeps the terms few in three older scripts of `traps/restless.rs`. They run with every rule, and then as before without this one.
