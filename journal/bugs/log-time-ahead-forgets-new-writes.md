# Where log time is hours ahead, a trimmed log answers a client's first write `forgotten`

Scripts: none
State: open

Storms 5840 and 6999 found it, as did one of 4,000 fresh ones. A majority's clocks were a year fast, so log time went there and [trimmed entries' IDs were forgotten](../forgetting-ids.md). Then the clocks were put right. Every new write's deadline now lay among the forgotten ones.
Such a write used to be refused as expired, with a certified time, and was signed again. It now got `forgotten`, which teaches no time, so the namespace took no automatic ID at all.

A client now asks for the certified time after that answer, so its next write is saved. The fixed sample of storms holds that for Rust, and TypeScript has no test of it.

What is left is each client's first write, which ends `not_yet: forgotten`. So a command that writes once fails each time, and a client of an earlier release never gets through. Nothing is lost or doubled.

The client cannot sign that write again by itself, since the answer is only a node's word, and a node that had passed the write on would double it. Nor can the leader call it expired, since it may have been saved before the clocks jumped.
The ignored test is `a_clients_first_write_is_saved_once_fast_clocks_are_put_right`.

A cure would have the first answer on a connection carry the committee's time, or forget only after an hour has also passed by the host's uptime.
