# `ns create` on a lot that existed wiped settings that it was not given

Scripts: `create-wipes-other-limit`
State: fixed

A model that tested the clients found it. `ns create lot --close-at 1h --max-size 10GB` took away the age that `ns set` had given the lot.

The command fills the missing parts with defaults, and took those for a copy from the entry of its previous step. They are true only while the log holds nothing but the command's own steps, so that is now the number which it expects. Otherwise it copies afresh.

The test is `a_repeated_creation_keeps_the_parts_of_a_setting_that_it_was_not_given`.
