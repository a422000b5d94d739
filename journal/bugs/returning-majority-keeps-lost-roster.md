# A lost majority that returns can keep its era's roster

Scripts: none
State: fixed

The simulator found it, in restore 460017228 on `f82f8d99`.

Two of the roster's three members ran on out of reach, and were named lost. They returned, stored the decree and left their seats. But they kept their roster of 8 entries, where the recovered one has 7, and did not read it again in the next minute. Two other nodes, told of a longer roster, read it about once a second, so the idle network kept flushing.

## Cause

Their neighbours' shorter copies made them read the roster, from their own committee. The decree came 6 ms later and cast its doubt, which the end of that read then cleared. A shorter copy casts doubt only once for each size.

## Fix

An errand that began in an earlier era of the roster casts the decree's doubt again as it ends. That costs one more read. `a_read_that_began_before_the_decree_settles_no_doubt` fails without it.
