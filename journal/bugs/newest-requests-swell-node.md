# Short requests for the newest entry made a node copy it without bound

Scripts: `newest-requests-swell-node`
State: fixed

A model that tested 0.6.0 found it. Sixteen sockets with no key each sent one message of 2,048 `Newest` requests, and a node grew by 1.5 GiB in 2 s.

Each request was answered on the spot, with a fresh cut of the recent page. The copies piled up within one turn of the core, before any budget saw them.

A request is now only noted, and the next poll answers each connection once. The cut is made once and kept with its page, within the 32 MiB of recent pages. The same script now takes 8 MiB.
A fill had a like hole, found by reading: a cut inside an atomic batch copies and hashes the whole write, but only what it kept counted toward a poll's limit. The whole write counts now.

The flood of `Newest` in `crates/devnet/tests/floods.rs` shows it. That file now reads the kinds of request from the source of the protocol and the routers, and fails if one has no flood. This request had none.
