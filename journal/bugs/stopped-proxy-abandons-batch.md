# A stopped proxy leaves a batch half saved, and reports none of it

Scripts: `stopped-proxy-abandons-batch`
State: open

A model that tested the clients found it. On SIGINT or SIGTERM, the proxy first reports the outcome of everything that it has sent.

A caller posted an ordered batch of 5,000 bids of 1 kB, to a proxy with an uplink of 2 Mbit/s. After one SIGTERM the proxy went on sending, and then closed the connection with no answer. About 2,300 bids were in the log, under automatic IDs that nobody had been told. It showed in 6 of 6 runs. The control, with no signal, reported all 5,000.

The proxy gives its calls one time-out and a second, on the belief that each write has its answer by then (`crates/keelway/src/commands/proxy/mod.rs:151`). An ordered writer starts each write's time-out only when that write gets room, so a batch can take many time-outs. `write_batch` does not look at the stop either. The script accepts a proxy that finishes the batch, and one that sends no more and answers.

From reading, a write with `receipt=true`, a creation with settings or an app, and a change of several entries can also take more than one time-out.
