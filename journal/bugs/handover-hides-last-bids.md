# A reader that was revoked just after a handover missed the last bids

Scripts: `handover-hides-last-bids`
State: fixed

A model that tested [readers' challenges](private-reads-wait-for-clocks.md) found it. With eight steady bidders, a live reader that was revoked 0.1 s after a change of leader got its error 8 or 9 entries before the revocation. It saw no gap and no entry that it should not.
It showed every time while the committee was unsure of the time, and once in about 40 handovers with right clocks.

The new leader's first batch holds the queued bids and grants the renewed follow, with an empty page. The grant cleared the gateway's [arrears](revoked-reader-misses.md). The revocation opened the next batch, so the client's own read of the gap was refused.

The gateway now remembers each such gap for 10 s after the grant, and reads it in its own name if the follow is refused in that time. Until it has, it answers `busy` where that key's own range is refused, since that refusal would end the reader first.
It does not track which gaps a client has filled: several readers may share a connection, and clients pass over entries that they have.

`so_does_one_that_is_revoked_just_after_its_follow_is_granted_again` fails without either half.

A reader that is revoked within those 10 s gets its error one read later, and may be sent up to 2 MiB that it has.
