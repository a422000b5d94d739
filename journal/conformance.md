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

## Failures on a loaded host

| Scenario | Cause | Evidence | Fix |
|---|---|---|---|
| A writer moves to the node that is named | The gateway added its hint only to a message that began with a receipt. A late node sends a ping's answer and the receipt in one message | 9 of 192 runs hung, with 24 at once on two cores. The one whose messages were printed had no message that began with a receipt | It hints after every message, and the writer goes on writing |
| Fences rise across a recovery | Not proved. While all its nodes are stopped, any network that starts may take their ports | It never failed in 78 runs, with up to 16 at once on two cores, where the slowest took 90 of its 120 s | The rig holds its block of ports, as the command line's tests do |

TypeScript's tests of ordered writes, which had failed once, passed 12 runs with four at once on two cores. That cause is not known.

## Its time

176 scenarios took 720 s in all, mostly in waits. Each recovery waits 10 s to learn that the roster is silent, and others wait for leases and thin links.
Four processes need 180 s for that at best, and twelve took 86 s. The check now runs ten on 32 cores, and an idle process takes over another's scenarios. No wait was shortened.
