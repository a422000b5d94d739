# One slow clock let a bid land after the close

Scripts: `slow-minority-late-bid`, `rewind-turns-clock-back`
State: fixed

Models that tested the record of clients' requests and the core found it. With one member of three away and another's clock slow, a bid was saved 11 s after the close, and an expired token read a private log.

The stamp is the later of what a majority's clocks have reached, which was the slow clock, and the log's time run on. That began again from the last batch at every restart, and whenever a batch was cut or a catch-up began.

A cut now keeps the time that has passed since the last committed batch. After a restart nobody can know which of two clocks is right, since one that is fast beside one that is right looks the same.
So the leader now also works out the latest that it can be. A write or a private read whose closing time or expiry lies between the two gets `busy`: it is neither saved nor refused. All else goes on.

`a_slow_clock_and_an_absent_member_let_no_bid_land_after_the_close` and `a_batch_that_is_cut_does_not_turn_the_time_back` fail without their rules.
The older script for a leader that has just started now passes with either that rule or its own, so it takes both away.

The cost is availability. While a member is away and the two others have started with clocks that differ, what ends between their times waits. That also [held up private reads](private-reads-wait-for-clocks.md).

The first attempt kept the time of the batches that were cut too. Trap 5 showed that a stamp from clocks that were briefly ahead then outlived its batch.
