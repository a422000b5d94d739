# A lone write costs so much that quiet namespaces stall the auction

Scripts: `lone-write-costs-too-much`
State: fixed in part

A model that tested 0.6.0 at full size found it. A write that is alone in its committee takes 8.5 ms of processor time, over 30 messages and 8 to 10 flushes. Beside 5,000 of them a second, a bid's p99 was 4 and 22 s.

It takes the way that was made for busy committees, where a batch shares each step. It needs about 15 messages and 5 flushes.

It now takes [about 19 messages](../lone-write-messages.md), [shares its updates of the index](../lone-write-on-disk.md), and [seldom dials](../way-of-a-lone-write.md), and the script passes. It keeps both flushes, since leaving one out widened what a recovery can drop.
[At full size](../quiet-writes-at-full-size.md) it still takes about twice the processor time that was aimed at.
