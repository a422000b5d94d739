# One slow clock made `--close-at 60s` close a lot at once

Scripts: `slow-clock-closes-lot-early`
State: fixed

A model that tested clocks found it. After a quiet spell one member was away, and the others restarted, one of them an hour slow. An owner with a right clock set a wait of 60 s through the slow node. The third member returned, and 3 s later the lot was closed for good.

The node's time differed from the owner's, so the client asked for a certified one. That is the earliest that it can be, and the client took it for the time.

The client now first asks whether the committee is unsure. If so it learns the latest that it may be, and takes the possible time that is nearest to its own clock. That holds for `time` in all three clients, and so for every command that counts a wait from it.
A node that lies about a doubt can only make a client go by its own clock, which an agreeing `Hello` could do before.

The tests are `a_client_that_asks_for_the_time_learns_that_its_own_clock_may_be_right`, and in TypeScript `where a committee is unsure of the time, the local clock decides`. A doubt costs one more round trip.
A client whose own clock is slow as well still gets an early time, since nothing that it can trust shows a later one.
