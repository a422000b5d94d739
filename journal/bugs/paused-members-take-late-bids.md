# Bids landed after a close that had passed while the members were paused

Scripts: none
State: fixed

It was known from reading, and a script then showed it. Virtual machines that are paused together count none of that time. Their wall clocks then step forward, and a step is believed only after 10 minutes.
Until then bids were saved after the true close, and expired tokens and invitations worked.

Such a step cannot be told from a brief wrong jump of most clocks, which must close nothing. So neither answer is safe, and the leader now gives neither: the time that a majority's wall clocks show counts as possible, and what ends before it gets `busy`.
Nodes tell each other of a step. A leader whose own clock has just stepped counts that time as possible until a majority has spoken since, and they answer at once. A minority's step holds up nothing longer than that.

`no_bid_lands_after_a_close_that_passed_while_the_members_were_paused` fails without the rule.

The cost is availability during a wrong jump of most clocks: a lot whose closing time the jump passes takes no bid, and a private read whose token it passes waits, until the clocks are right.
`a_brief_jump_of_every_clock_ends_nothing_and_is_reported` demanded a number for such a bid during the jump, in a state that no node can tell from this bug's. It now demands that the bid waits and then lands, and that other writes go on.

[The design](../agreed-time.md#what-is-left) lists what remains.
