# The example's bidder never signed up again

Scripts: none
State: fixed

A model found it by reading. Once a bid was saved, a bidder sent no more invitations. If a recovery lost that bid, all its later ones were turned away. It now signs up again when it is told `not_writer`, at the cost of one round trip.

The test "a bidder whose admission was lost signs up again" failed without the fix.
