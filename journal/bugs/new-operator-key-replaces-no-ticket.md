# A ticket of an operator's new key does not replace its earlier one

Scripts: `new-operator-key-replaces-no-ticket`
State: fixed

A model that tested 0.6.0 found it. After `operator rotate`, a ticket with a lapse or a lower limit had no effect. A node keeps one ticket for each key, and let a write pass on either.

The node still keeps both, since it may be shown a ticket before it reads of the change of key. `Standing::limits` now leaves out each that the same operator has replaced, so stored tickets need no migration. An operator's latest ticket also outlasts its removal, where its first did.

The test is `an_operators_latest_ticket_counts_under_any_of_its_keys_and_outlasts_its_removal`. An app with one ticket pays nothing for it.
