# One suite for three clients

The Python client wraps the Rust one, and the TypeScript client shares no code with either. Vectors show that they agree on bytes. They say nothing of
what a client does when its node dies, which is where a write gets doubled.

Scenarios are written once, in pytest, and reach each client through a process that maps lines of JSON to its public calls. A table of steps in JSON,
run by each language, would have needed three interpreters for faults. The judge is the command line's reading of the log. That runs the Rust client, so a fault in
Rust's reading would show only as a disagreement with TypeScript.

## Does it catch anything?
Every scenario passed on its first run, which proves little. So the TypeScript client was broken on purpose, one way at a time.

| Planted fault | Caught by |
|---|---|
| Pages are not checked against their head | The gateway that alters payloads |
| Open writes are signed afresh after a lost connection | All three meddling gateways, and neither scenario that kills nodes |
| Certificates' signatures are not checked | Nothing, at first |

Killing nodes does not make a write that is saved and unanswered, except by luck. A gateway that swallows answers always does.

With a pipeline running, the client left the gateway that damages the end of what it relays even with no check of signatures, so something else was being damaged too.
A scenario with one lone write, whose only answer is its verdict, now catches that fault.
