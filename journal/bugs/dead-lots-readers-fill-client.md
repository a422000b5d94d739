# Reads of a dead committee used up their connection's room

Scripts: `dead-lots-readers-fill-client`
State: fixed, except for the first 3 s

A gateway counts each open read for a quarter of a page, so 128 of them fill a connection. Only data for a committee that does not answer was held to half of that room.
A client that asked a dead committee for 500 policies had its writes to a sound lot end as `busy`. So did one that asked for 60,000 heads, though not for 30,000.

The same half now holds for every query but a follow. A burst can still fill the room until the gateway first gives those requests up, which takes 3 s. Changes of policy may still take all of it, and 30,000 revocations did no harm.

The ignored test `a_burst_for_a_committee_that_has_just_frozen_holds_up_no_write_to_another` shows the burst. Until it gives a request up, a gateway cannot tell a dead committee from a slow one. Holding every committee to half from the start would halve the room of a client that uses only one.
