# Private reads waited 10 minutes after slow clocks were put right

Scripts: none
State: fixed

The simulator found it (seeds 81040516, 81052621, 81098539 and 81039046). Most members had started with clocks a year slow, which were then put right. Every private read got `busy` until the step was believed.

[Deciding nothing at a doubtful time](slow-minority-late-bid.md) caused it. A token had to end after the latest possible time, and within an hour of the earliest, and no token does both once the two are over an hour apart.
The client also signed by the earliest, since that is the time that a node tells.

The hour now counts from the latest possible time. A client that is told `busy`, and whose own clock is later than the time that it signs by, tries its own clock until the committee objects.
A node could already make it do that, so a liar gains nothing.

`private_reads_go_on_after_most_clocks_started_slow_and_were_put_right` fails without either rule. TypeScript has `a committee that is unsure of the time gets a token by the local clock`.

While the time is in doubt, a token that was signed for longer than an hour can be accepted. A client whose clock is fast spends one more round trip after each `busy`. Clients of 0.3.0, and those whose clocks are as slow, still wait.

I did not have a step believed at once if it lands on a steady member's time. One member that booted fast, and a brief jump of the others, look the same.
