# One frozen lot ended a whole `app grant`

Scripts: `frozen-lot-ends-app-grant`
State: fixed

A model that tested apps found it. Any failed read of a policy but a time-out ended the command.

Grants, bans and resumptions now share one tally, in which a failed read is that lot's result. The test is `test_a_lot_gets_the_bans_before_it_opens_and_a_frozen_one_holds_up_no_other`.
