# A connection that answered nothing was never given up

Scripts: `silent-links-never-end`
State: fixed

A model that tested deployments found it. Each peer port was behind a TCP relay, and the relays stopped forwarding without closing anything. No write was saved for 150 s, though a new connection would have worked.
Only the kernel ended a silent link, and the relay's kernel acknowledged every byte.

| Option | Why not |
|---|---|
| End a link whose pings go unanswered | Pings travel only on the main channel, and only to peers that are watched |
| A heartbeat on every channel | Estimated at half a core for 1,200 idle nodes, which now take one |
| **A receipt from whoever has read something and said nothing for 5 s** | Chosen. An idle channel sends nothing, and a slow one counts each part of a long message |

A sender that hears nothing for 20 to 25 s ends the link. It counts periods and not time, so its own pause ends none.

Clients had the mirror image. One that vanished while it was being sent entries kept its place for 16 minutes, because the kernel sends no keepalive while data is unacknowledged.
`TCP_USER_TIMEOUT` would also end a reader that only pauses. The node now reads `TCP_INFO` every 15 s while data is outstanding, and ends a connection that has acknowledged nothing for two minutes.

The tests are in `crates/node/src/peers/pulse.rs` and `crates/node/src/vanished.rs`.
