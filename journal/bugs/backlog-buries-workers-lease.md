# A worker's own backlog makes it miss its lease, or exit

Scripts: `backlog-buries-workers-lease`
State: open

A model that tested the clients found it. A worker renews its lease in the background however long a batch takes, and without `--follow` it ends only once the group has dealt with every share.

An app had 40 lots of 1 MB, and its one worker a link of 8 Mbit/s. Nothing failed, and all settings were the defaults. Without `--follow`, `pipe` exited 4 after 101 of 4,040 entries, saying that the group's namespace took no write. With `--follow` it gave 101 to 505 entries twice. Both showed in 6 of 6 runs. The control, at 200 Mbit/s, passed 3 of 3. In earlier trials through a relay, the group's log held the renewal that the worker gave up on.

The app's reader asks for a page of every lot at once, up to the client's budget of 64 MiB (`crates/protocol/src/groups.rs:81`). The rule of one page at a time on a thin link holds for each namespace, and not for the connection (`crates/protocol/src/reader.rs:329`). The verdict on a renewal queues behind those pages. `Seat::post` sends no further renewal until it has that verdict and has read the entry back, and without `--follow` it takes a time-out for the end (`crates/client/src/group/seat.rs:328-345`).

A TypeScript worker threw `WriteError` before its first batch, in one run at 2 Mbit/s. From reading, Python and the proxy share the fault, and any write or head on a client that reads many namespaces waits in the same queue. `failover-fails-queued-pages` comes from that queue too.
