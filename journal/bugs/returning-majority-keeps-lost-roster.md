# A lost majority that returns can keep its era's roster

Scripts: none
State: fixed

The simulator found it, in restore 460017228 on `f82f8d99`. The seed tells another story on later builds.

Two of the roster's three members ran on out of reach, and were named lost. They returned, stored the decree and left their seats. But they kept their roster of 8 entries, where the recovered one has 7, and did not read it again in the next minute. Two other nodes, told of a longer roster, read it about once a second, so the idle network kept flushing.

In the trace, the decree came 6 ms after they began a read from their own committee. `finish_roster` clears the doubt that a decree casts even if the read began before that decree, and a neighbour's shorter copy casts doubt only once for each size.

## Fix

An errand that began in an earlier era of the roster casts the decree's doubt again as it ends. That costs one more read.

Commit `191dd4bf` had that rule, but its trap passed without it too, so it was undone. The trap had guessed the race wrongly: it let the decree overtake the page. A gateway then drops the old answer and asks the new committee, which is harmless, and a scan of 35 delays found no gap there.

The seed's messages show the real race. The old page had already come, and the errand's client had parked it, since after a restart it did not know that era's charter. Its `Locate` was answered after the decree, and the parked page then ended the read. So the roster must have been recovered once before, and the node must not have read it since its start. No fellow may announce the shorter copy afterwards either. `a_read_that_began_before_the_decree_settles_no_doubt` sets that up, and fails without the rule.
