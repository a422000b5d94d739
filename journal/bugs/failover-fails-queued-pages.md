# A change of node fails every page that was queued on a slow link

Scripts: `failover-fails-queued-pages`
State: fixed

A model that tested the clients found it. `read --app` read 40 lots of 1 MB at 8 Mbit/s. When its node stopped, it said of 24 lots that no answer came, though other nodes were well.

Pages that wait behind others get more time, but when the connection ended, all such pages were given up at once. Each now has a whole time-out from the last page that came, so a node that sends nothing still earns no time. [Fewer pages queue](backlog-buries-workers-lease.md) too.

The test is `nor_when_the_connection_is_then_lost` in `crates/protocol/tests/client/links.rs`.
