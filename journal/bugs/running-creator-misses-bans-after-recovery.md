# A creator that ran through a recovery copied the lost era's rights

Scripts: `running-creator-misses-bans-after-recovery`
State: fixed

A model that tested apps found it. It kept the catalog's rights until a listing got a higher number, and a new era gives numbers again. It also kept the catalog's floor for ever.

Each call now gets the answer of a read that began after it asked, and a policy is used again only if a fresh head has its hash. The test is `test_a_creator_that_runs_through_a_recovery_copies_the_new_eras_bans`.
