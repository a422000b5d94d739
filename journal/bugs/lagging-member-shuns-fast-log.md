# A lagging member shunned every leader of a log whose time had run ahead

Scripts: none
State: fixed

The simulator found it (seed 115028403). The members had started with clocks 600 s fast, which were then set right. One died, and the other follower lacked the batches that were stamped ahead. The committee saved nothing for the minute that the judge allows. Nothing was lost.

A follower refuses an append if a batch of the present term is over 5 s past both its own clock and the batch before. It takes earlier terms' batches as they are. Here each term lasted 15 s, so each new term's batch was 15 s past the last, and the follower refused it with all before it.
[The fix for slow flushes](slow-flushes-save-nothing.md) exposed it in that seed: a leader that could not commit used to make more batches every 2 s, which left no such gap.

A batch may now rise by as much more as the one before it is already ahead of the member's clock, up to a minute. A log that is not ahead is guarded as before, and nothing that was taken is now refused.
`a_member_that_has_missed_a_log_time_that_ran_ahead_follows_a_leader_that_needs_it` fails without the rule. A log that is under about 25 s ahead can still be refused until the true time nears it.
