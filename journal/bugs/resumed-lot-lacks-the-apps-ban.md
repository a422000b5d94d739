# `ns resume --app` opened a lot that lacked the app's bans

Scripts: `resumed-lot-lacks-the-apps-ban`
State: fixed

A model that tested apps found it. The command sent only the `Resume`.

It now runs the [comparison of policies](app-rights-went-by-write-ids.md). A lot that lacks something is resumed shut, completed and then opened, which costs it one more entry. The test is `test_a_lot_gets_the_bans_before_it_opens_and_a_frozen_one_holds_up_no_other`.
