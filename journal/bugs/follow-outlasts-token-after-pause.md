# An open follow outlasted its token after the members were paused

Scripts: none
State: fixed

It was found by reading, while [late bids after a pause](paused-members-take-late-bids.md) were fixed. For 10 minutes after a true step forward of most members' clocks, stamps are early.
A new read whose token may have expired gets `busy`. But a gateway ended an open follow only when a page's stamp was past the token, so that follow got entries until the step was believed.

While the time is in doubt, a batch's manifest and its pages now carry the latest that it may be. The gateway asks again for the private follows whose tokens end before that, and they get `busy` as a new read does.
The gateway's own clock would not do, since a fast one would ask again at every page.

`a_follow_ends_with_a_token_that_expired_while_the_members_were_paused` shows it, and the script after it does so with the leader and with a follower serving. It costs a byte in each manifest and page, and such a follow waits although its token may still be good.
