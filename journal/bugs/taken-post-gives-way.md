# A large posted write gave up after 5 s while memory was short

Scripts: none
State: fixed

A model that compared the limits with those of 0.5.0 found it. [Charging waiting posts](requests-pass-the-budget.md) made one of over 16 KiB count as stalled, so it was answered `unknown` long before its time-out, though it could still land.

Such posts now have 128 MiB of places, and 24 MiB more for addresses that hold little. One with a place does not stall. One without waits while places are freed, and is answered `busy`, unsent, after a second in which none is.

It costs this: in an outage, posts past that room get `busy`, where 0.5.0 kept them all and could run out of memory.

`a_posted_write_that_was_taken_outlasts_a_shortage_of_memory` failed without the fix.
