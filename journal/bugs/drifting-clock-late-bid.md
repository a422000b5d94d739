# One clock that had drifted slow let a bid land after the close

Scripts: `drifting-clock-late-bid`
State: fixed

A model that tested the core found it. One member's clock drifted slow, and the two others, whose clocks were right, were restarted in turn. A bid was then saved 4 s after the close, and an expired token read a private log.

The fix for [one slow clock](slow-minority-late-bid.md) let a member settle the doubt if its clock had been steady since it agreed with the other's. But a clock that drifts is steady too, and so is one that was paused with its machine.
The right clocks then counted as having jumped, and the slow one as the latest that it could be.

That rule is gone. The latest possible time goes by what the members tell, and by what most of their wall clocks show. A steady member still holds the stamp back for 10 minutes, which ends nothing too soon, so a bid in between gets `busy`.

`a_clock_that_has_drifted_slow_lets_no_bid_land_after_the_close` fails on the old rule, with all members up and with one away.

The cost is availability. If one member of three is away and another's host boots with a fast clock, what ends between the two times waits until the third is back or the clock is right. A restart of the process alone holds nothing up, since its note shows the jump.
`a_leaders_wrong_clock_ends_nothing_though_its_batch_outlives_its_term` demanded a number at once after such a boot, in a state that no node can tell from this bug's. It now demands that after a restart, and after a boot that the bid waits and then lands.

I did not bound the drift instead, since no bound covers a paused machine.
