# A thief's backdated tickets count until the old key's are all withdrawn

Scripts: none
State: open, and no fix is possible that spares the customers

A model that designed [the replacing of keys](../replacing-keys.md) noted it. A replaced operator key can still sign a ticket with a date from before the change, and it counts.

Tickets are signed offline, and nothing records them until they are shown. So the thief's ticket has the very bytes that the operator could have given a customer the day before, and that one must go on counting.
Withdrawing them all with the change of key would end both, and so stop every app of that operator at each routine change. The new key can do that with one command, at once if the old one has leaked.

The ignored test is `a_ticket_that_a_replaced_key_backdates_does_not_count`.
