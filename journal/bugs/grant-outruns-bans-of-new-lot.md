# An app's grant reached a new lot before its bans

Scripts: `grant-outruns-bans-of-new-lot`
State: fixed

A model that tested apps found it. A creation lost its link after the listing. A grant of a list that held a banned key then let that key bid, since it sent the list as given.

The [comparison of policies](app-rights-went-by-write-ids.md) sends the missing bans first. Granted keys could also write before a lot had its limits, so a creation now saves those before it lists the lot. That costs a second entry if the lot is also open or public.

The test is `a_lot_has_its_limits_and_the_bans_before_anybody_else_can_write`.
