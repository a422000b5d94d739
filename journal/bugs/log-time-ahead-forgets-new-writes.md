# Where log time is hours ahead, a trimmed log answers a client's first write `forgotten`

Scripts: none
State: fixed in part

Storms 5840 and 6999 found it, as did one of 4,000 fresh ones. A majority's clocks were a year fast, so log time went there and [trimmed entries' IDs were forgotten](../forgetting-ids.md). Then the clocks were put right. Every new write's deadline now lay among the forgotten ones.
Such a write used to be refused as expired, with a certified time, and was signed again. It now got `forgotten`, which teaches no time, so the namespace took no automatic ID at all.

A client now asks for the certified time after that answer, so its next write is saved. The fixed sample of storms holds that for Rust, and TypeScript has no test of it.

Each client's first write still ended `not_yet: forgotten`, so a command that writes once failed each time. Two rules now keep the forgotten deadlines behind the clocks.

- A disk records the latest deadline that it has really forgotten. It used to record the latest that it might have, which followed log time.
- A member forgets by the earlier of its clock and log time. So IDs that were signed by a log time that is ahead stay until the clock has passed them. They take room for as long, as all IDs did before 0.6.0.

The tests are `a_clients_first_write_is_saved_once_fast_clocks_are_put_right` and `a_clients_first_write_is_saved_however_long_log_time_stays_ahead`.

## What is left

If the clocks stay fast for over 80 minutes, and entries from that time are trimmed, their forgotten deadlines lie ahead once the clocks are right. Until the clocks pass them, each client's first write with an automatic ID is turned away. A named write gets through, and nothing is lost or doubled.
The ignored test is `a_clients_first_write_is_saved_after_fast_clocks_have_forgotten_their_own_writes`.

| Cure | Why not |
|---|---|
| The leader calls the write expired | The same bytes may have been signed by the fast clocks, saved and forgotten |
| The client signs it again once a certified time is far past its deadline | The answer is a node's word. A node that had passed the write on just before log time jumped would double it, so exactly-once would rest on clocks |
| Every client asks for the time before its first write | It adds a round trip to the leader for each of an auction's bidders |
