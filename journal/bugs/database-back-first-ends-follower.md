# A following pipe ends if PostgreSQL comes back before the nodes

Scripts: `database-back-first-ends-follower`
State: open

A model that tested the fixes to consumers found it. With `--follow`, a worker waits out an outage for ever.

The nodes and the database were stopped, and the database was started first. The worker exited 4 after 32 s, saying that no node could be reached, and later bids were not booked. All settings were the defaults. It showed in 3 of 3 runs. In the control the database stayed up, and the worker outlasted 90 s without nodes. Release 0.5.0 ends at any restart of the database.

After a fault of the database, `Booking::work` joins its group again (`crates/keelway/src/commands/pipe/booking.rs`). `Client::join` gives up if its first try reaches no node, so that a wrong address does not hang a new worker (`crates/client/src/group/mod.rs`). It does not know that this one has worked before.

From reading, a cut of the worker's own link does the same if the way to the database heals first. Programs that follow the manual's recipe also leave and join again, as the settling example does.
