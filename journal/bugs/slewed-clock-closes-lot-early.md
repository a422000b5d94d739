# A clock that was being slewed took log time ahead

Scripts: `slewed-clock-closes-lot-early`
State: fixed

A model that tested clocks found it. One host was 8 s slow, and made that up at one part in twelve, as chrony does. No clock was ever ahead, yet a bid that was sent 7.5 s before the close was refused for good. The host did not have to lead at the time.

Log time runs on by the member's monotonic clock, less one part in 1,024. Linux slews that clock too, by up to a tenth, and each stamp built on the last.

Log time now runs on at that pace only as far as a majority's clocks bear it out. A clock that has always been behind counts for the pace, and one that has fallen behind counts against it. Past that point log time loses one part in eight, which no slew makes up.

`a_clock_that_is_slewed_takes_no_log_time_ahead` slews a leader, a follower that leads later, and a leader that runs ahead while a member is away. Each fails without the rule.

While log time is ahead of the clocks, deadlines take a seventh longer to pass. In return it is no longer ahead for good: a day's lead wears off in eight. With one member away and another's clock falling behind, a doubt now begins where the stamp used to follow the leader.

The raw monotonic clock, which is not slewed, was not used. The host's uptime is slewed, so the difference would have looked like a sleep, and one host's fast clock would still have counted.
