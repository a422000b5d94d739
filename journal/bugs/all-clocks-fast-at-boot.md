# Members that all boot with fast clocks take log time ahead

Scripts: none
State: open after a failed attempt

It is what is left of [an earlier bug](clock-jump.md), whose fix needs one member, or one host, that stayed up. If every member that is heard has booted with a clock that is a day fast, the next batch is stamped a day ahead.
Whatever was to close or expire in that day does so for good. The ignored script `clocks_that_are_all_fast_at_boot_take_no_log_time_ahead` shows it.

**It is outside the promise,** which assumes that a majority of each committee's clocks are right when their hosts boot.

**The members cannot tell.** Take a second run, in which their clocks are right and their hosts were off for a day. Every disk, clock and message among them is the same as in the first.
The second run is inside the promise, and there a bid for a lot that closed overnight must not be saved. Its refusal needs a stamp past the close, so the first run gets that stamp too.
Waiting, as for a jump, would only move the limit: clocks that stay fast for longer still look like the outage, and every real outage would end with that much `busy`.

**Nodes with no seat could tell, if there are any and their clocks are right.** That was not built. Members that are fast among right outsiders look the same as members that are right among slow ones.
So nodes of other operators could hold up the closings of a committee whose own clocks are all right, which is inside the promise, to help one that is outside it. It would do nothing where a whole network has one wrong time source.

The harm is limited in three ways. `status` and `doctor` fail and name the committee. A retention goes by the clocks, and drops nothing early once they are right.
And log time then [loses one part in eight](slewed-clock-closes-lot-early.md) until the clocks have caught up, so a day's lead is gone in eight.
