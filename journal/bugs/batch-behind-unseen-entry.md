# A leader rejects its own batch

Scripts: none
State: fixed

The simulator found it, in storm 440019104. A leader rejected its own batch, because "it skips or reuses a number", and stepped down. Nothing was lost in that run.

Raft had just added an entry with a configuration, while a restarted member was rejoining. The replica had not taken that effect yet, so all its slots were checked and it made a batch. It then gave the batch's results to the first unchecked slot, which was Raft's entry. The batch itself was checked again, against a tip that already held it.

A leader now makes a batch only when its slots reach the end of Raft's log. That delays such a batch by one turn. No rule for judging a batch has changed, so the model is as it was.

The test is `a_leader_makes_no_batch_behind_a_rejoin_that_its_clearance_has_just_appended`. Removing recent rules one by one was a false trail: three of them made the seed pass, but only by changing its timing.
