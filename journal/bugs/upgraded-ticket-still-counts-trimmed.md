# What 0.5.0 counted for trimmed entries stays counted

Scripts: `upgraded-ticket-still-counts-trimmed`
State: fixed

A model that tested 0.6.0 found it. An app that had trimmed everything under 0.5.0 was still near its limit, and `usage` billed those bytes. That release counted 48 bytes for each trimmed entry, and nothing gave them back.

Nothing records which entries were trimmed under which release. So a node now counts all that its index holds, once, and leaves the excess as a refund in the same step as the row that says so (`store/src/recount.rs`). It never raises a count. 0.6.0 counts by the same rules and ignores that row, so the fix waits for no version.

It runs as the node starts, and only in a network with tickets that was founded before 0.6.0. That one start reads every namespace's policy and named IDs. With 100,000 tiny namespaces and a warm cache it took 0.4 s on two nodes, where other starts took 0.2 s. A cold disk was not measured. As a chore it would have needed one view of the index throughout, and would have held up cleaning meanwhile.

The script is the test. As a check that it takes no more than the excess, a patched simulator recounted at every start of 200 storms with tickets. All 149 counts were exact to the byte.
