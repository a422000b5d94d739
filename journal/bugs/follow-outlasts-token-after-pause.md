# An open follow outlasts its token after the members were paused

Scripts: none
State: open for lack of time

It was found by reading, while [late bids after a pause](paused-members-take-late-bids.md) were fixed. For 10 minutes after a true step forward of most members' clocks, stamps are early.
A new read whose token may have expired gets `busy`. But a gateway ends an open follow only when a page's stamp is past the token, so that follow gets entries until the step is believed.

The ignored script `a_follow_ends_with_a_token_that_expired_while_the_members_were_paused` shows it.

A fix would send the latest possible time with each batch's manifest and each private page, and have the gateway ask again for the follows whose tokens end before it.
The gateway's own clock will not do, since a fast one would ask again at every page.
