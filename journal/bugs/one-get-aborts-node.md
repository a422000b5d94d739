# One anonymous GET aborted any node

Scripts: `one-get-aborts-node`

State: fixed

A model that tested the connectors found it. `?timeout=18446744073709551615s1000ms` ended a node with SIGABRT, with no key or token.

There were two causes. `humantime` 2.4.0 panics on a sum that overflows by exactly a carried second. And any panic ended the process, even one in code that only parsed a caller's text.

Durations now go through one parser, `node/src/duration.rs`, which adds the terms itself. It reads HTTP parameters, `node.toml` and the command line's flags.
Release builds now unwind, and the panic hook aborts unless the thread is serving a connection. Whenever such a thread runs the core, a panic is fatal again, as it is in storage jobs, links and all other tasks. `keelway proxy` answers such a panic with 500.

`only_a_panic_in_a_request_spares_the_process` plants a panic in five places. `parameters::` sends the first request, and 3,000 made of extreme numbers and odd text, to a build that checks for overflow. Those found nothing further.

It costs a larger binary, for the unwinding. Any effect on speed was not measured.
