# A withdrawal that is dated ahead bars every later ticket

Scripts: `withdrawal-bars-later-tickets`, `upgraded-withdrawal-bars-later-tickets`
State: fixed

A model that tested 0.6.0 found it. After `ticket withdraw` on a machine whose clock was a year ahead, no ticket of that operator counted for the app, even under a new key. The roster took the withdrawal's date with no upper bound.

A date that is over 10 minutes ahead of its entry is now [cut down](upgrade-revives-withdrawn-ticket.md), and the command says that the clock is wrong. That is the bound that tickets have. A key's withdrawal also no longer reaches what a later key signs, so a thief's ends with the change of key.
Cutting the date down to 10 minutes was the first idea. It would still have barred the next ticket for that long.

A node of 0.6.0 has stored the date, and has skipped each later withdrawal that it covered. So a node that finds such a date at its start reads the roster again. Until every node is upgraded, each leader goes by its own release.

The price is that a ticket which a wrong clock has dated far ahead outlives a withdrawal before that date. Nothing tells it from a ticket that is issued later. The test is `a_withdrawal_reaches_neither_far_ahead_nor_a_later_keys_tickets`.

No rule can end it. An operator withdraws today, and a year later a node is shown a ticket with that later date. Either a wrong clock signed it before the withdrawal, or a right one has just signed it, and then it must count. The ticket, the roster and the node's clock are the same in both.
A ticket that named the roster's size would differ, but tickets are signed offline. A second withdrawal ends it once its date has come. The ignored test is `a_withdrawal_ends_an_earlier_ticket_that_is_dated_far_ahead`.
