# One wide doubt about the time stopped retention for as long as a small one lasted

Scripts: none
State: fixed

A model that read [the fix for early stamps](slow-clock-drops-fresh-bids.md) suspected it, and the simulator showed it. With one member away, another's clock was an hour fast for a moment, and then 3 s fast. Entries that should go after 30 s stayed. Nothing was lost.

A doubt that goes on kept the greatest width that it had had.

Once fresh readings of a majority's clocks leave less than half of that width, the leader says so in the log. That ends the wide stretch at the latest that the time may then be, and begins a narrow one.
`a_doubt_that_has_narrowed_keeps_entries_only_as_much_longer_as_it_is_now_wide` fails without the rule.

The log has one more kind of entry. I rejected narrowing by the widths that batches carry anyway: those need no fresh readings, so a leader that had lost the right clocks could have made entries look old.
