# A client never settled on the nodes that worked

Scripts: `dial-leader-livelock`, `one-name-first-address`
State: fixed

Models that tested the clients, and one that ran them in the field, found three ways.

- After `dial_leader`, a leader whose URL could not be reached stopped every read. Each failed dial led to a healthy node, which named the same leader. The client now does not go back to a leader within a minute of moving to it.
- A name with several addresses was always dialled at the first, whose frozen node still accepted connections. Each dial now starts at the next address, in Rust and in Node. A browser chooses for itself.
- Each silent dial doubled the time of the next, so three dark nodes took a command's whole time-out. A dial's time now doubles after four silent ones, or one to each node.

The tests are in `crates/protocol/tests/client/blame.rs`, `crates/client/src/tcp.rs` and `sdk/typescript/test/patience.test.ts`.

A client with several URLs, on a link where a dial takes over 1.5 s, needs up to 4.5 s longer to connect. A client's first dial starts at a name's first address, so each command loses one dial's time to a frozen node there. Dials between nodes [had the same flaw](peer-name-first-address.md).
