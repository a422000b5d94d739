# A reader that is revoked just after a handover misses the last bids

Scripts: `handover-hides-last-bids`
State: open for lack of time

A model that tested [readers' challenges](private-reads-wait-for-clocks.md) found it. With eight steady bidders, a live reader that was revoked 0.1 s after a change of leader got its error 8 or 9 entries before the revocation. It saw no gap and no entry that it should not.
It showed every time while the committee was unsure of the time, and once in about 40 handovers with right clocks.

The cause is from reading the code. The new leader's first batch holds the queued bids and grants the renewed follow, with an empty page. The grant clears the gateway's [arrears](revoked-reader-misses.md). The revocation opens the next batch, so the client's own read of the gap is refused.

Nothing was tried. The gateway could keep the arrears until the gap is filled.
