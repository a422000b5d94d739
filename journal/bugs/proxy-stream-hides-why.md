# A proxy's stream from a trimmed number answers 200, and never names the floor

Scripts: `proxy-stream-hides-why`
State: open

A model that tested the clients found it. Every client, the proxy included, promises that a read from a trimmed number fails and names the floor.

`GET /v1/ns/NS/entries?from=5`, in a namespace that is trimmed below 137, gets status 200 and no byte of a body, and then the connection closes. So does a cursor below the floor, and a cursor of another history. A caller cannot tell this from a broken connection, so one that reconnects does so for ever. It showed in 6 of 6 runs. The control asks `/page`, which answers 403 with the floor, or 502.

The proxy's reads are in a group (`crates/keelway/src/commands/proxy/reads.rs:46`), and such a read opens with only a head (`crates/protocol/src/reads.rs:94`). So `stream` has chosen 200 at line 129 before any entry is asked for, and the error later only aborts the body.

A stream that fails midway, as after a revocation or a recovery, gives no reason either. Its caller never gets the decree and the cursor of a `diverged` read.
