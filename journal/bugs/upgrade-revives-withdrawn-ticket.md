# The upgrade revived a ticket that a fast clock had withdrawn

Scripts: `upgrade-revives-withdrawn-ticket`
State: fixed

A model that tested the fix of [withdrawals that are dated ahead](withdrawal-bars-later-tickets.md) found it, before any release had that. An operator whose clock was just over 10 minutes fast had withdrawn a ticket, which counted again after the upgrade.

The withdrawal's date gave way to its entry's time, but a ticket counts from 10 minutes before its date. A date that is less than a day ahead is now cut to those 10 minutes, so it covers every ticket that counted then.
That bars the operator's next ticket for up to 10 minutes. `a_withdrawal_reaches_neither_far_ahead_nor_a_later_keys_tickets` has both cases.
