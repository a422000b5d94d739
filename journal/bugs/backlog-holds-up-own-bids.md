# A client's own read or upload held up its bids

Scripts: `backlog-holds-up-own-bids`, `upload-holds-up-own-bids`
State: fixed

**The root.** Each direction of a connection was one queue, so a receipt waited behind eight pages, and a bid behind all of an upload.

**The cure.** Receipts pass waiting ranges, a range asks for fewer pages while they queue, and a small write passes other namespaces' backlogs. The last two are in the Rust and Python clients only. [The journal](../credit-that-cannot-collapse.md#a-clients-own-backlog) has the figures.
