# Private reads waited 10 minutes after slow clocks were put right

Scripts: none
State: fixed

The simulator found it (seeds 81040516, 81052621, 81098539 and 81039046). Most members had started with clocks a year slow, which were then put right. Every private read got `busy` until the step was believed.

[Deciding nothing at a doubtful time](slow-minority-late-bid.md) caused it. A token had to end after the latest possible time, and within an hour of the earliest, and no token does both once the two are over an hour apart.
The client also signed by the earliest, since that is the time that a node tells.

The hour now counts from the latest possible time. A client that is told `busy` twice in a row signs its next token for 40 minutes, and by its own clock if that is later, until the committee objects.
The longer token serves a client whose own clock is wrong, while the doubt is under 40 minutes (seeds 92013471 and 94011385, and `a_client_with_a_wrong_clock_reads_after_most_clocks_were_minutes_slow`).

`private_reads_go_on_after_most_clocks_started_slow_and_were_put_right` fails without either rule. TypeScript has `a committee that is unsure of the time gets a token by the local clock`.

While the time is in doubt, a token that was signed for longer than an hour can be accepted. A gateway that says `busy` twice gets a token that lasts 40 minutes in place of 10.
Clients of 0.3.0 still wait, and in a longer doubt so do [those whose own clocks are wrong](seeds-that-still-fail.md).

At first one `busy` was enough. A client with a fast clock then never read from a node that was busy every other time (seed 92063104, and `a_client_with_a_fast_clock_reads_from_a_node_that_is_busy_every_other_time`).

I did not have a step believed at once if it lands on a steady member's time. One member that booted fast, and a brief jump of the others, look the same.
