# A returning member's backlog overflowed its link

Scripts: `backlog-breaks-link`
State: fixed

A model that tested the consensus found it. A member returned to a hundred committees that had each taken a megabyte. Its leader broke their link twice a second, and it never caught up.

Each committee bounded what it had in flight, but they share one queue, which is dropped past 32 MiB. The break made them all send again at once.

A node now counts the entries that all its committees have on their way to each peer, and stops at 16 MiB, or at 24 MiB for small appends. It learns what has arrived from marks that the peer sends back.
Raft's own acknowledgements would not do, since a member that is full or stuck in one committee would then hold up the others. A catch-up's entries that find their channel crowded are withdrawn, and fetched again.

`traps/backlogs.rs` has the script, which covers the window. The withdrawal has no test of its own. The cost is two small messages for each megabyte, and all committees together now get the 16 MiB in flight that each had.
Gateways' large writes to many committees at once are not counted here.
