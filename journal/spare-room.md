# Writes that wait for a dead committee give way

## The problem

In `dead-lot-fills-shared-client`, 27% of a sound lot's writes failed, because writes to a dead committee held the client's 256 MiB until their time-outs.
A node's places for posts and the proxy's room for bodies were also given to whoever came first.

## The options

These were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| A share for each namespace | A dead committee has thousands of namespaces |
| A share for each committee | A client learns of a carve-out from an answer, and a dead committee gives none. So it takes the dead namespaces for their sound parent's. Dead nodes also take many committees with them |
| The heaviest namespace gives way | Among thousands of small dead writes, one large sound write is the heaviest |
| The oldest write gives way | Under plain overload the oldest are those in flight, so none would live to its answer |
| The oldest gives way, but only within a spare part of the room | Chosen. It needs no knowledge of committees, and the firm part keeps working under overload |

`crates/flow/src/room.rs` has the rule, and `room.ts` its twin. A namespace's data and its changes of policy are separate flows, and no flow displaces itself.

| Room | Firm | Spare |
|---|---|---|
| A client's open writes | 192 MiB | 64 MiB |
| A node's large posts | 128 MiB | 24 MiB |
| The proxy's bodies | 64 MiB | 16 MiB |

HTTP requests can wait for room, which a client's writes cannot. So they displace others only once some request has held its place for a second, and a quick burst just waits its turn.
A displaced write is `unknown`, with its ID, since it may have been sent. That is why the proxy gives a write up in its client, and does not just drop the call.
Each of its writing calls counts as 27 KiB at least, so that small ones cannot take all its connections.

One connection's 32 MiB at its gateway could be filled in the same way. Data for a committee that has been sought twice in vain now gets only half of that room.

## The result

The script loses 0 of 700 writes. `dead-lots-fill-every-client` floods up to 2,000 dead namespaces through Python, TypeScript and the proxy, and every write and revocation to the sound lot is saved.
A sound write can still be displaced, if the whole spare room turns over within its round trip.

## A test of the brakes that went by the clock

TypeScript's test of a backlog for a full node failed once on an overloaded machine. Its stand-in lets 20 writes through at a time, so its 1,000 need 50 round trips, and they had 30 s. It also never freed the place of a write that the real node declined.
The brakes were not the cause: with each answer held for 300 ms they keep 19 of the 20 places full, and drain in 16.8 s where 15.8 is the least possible.
It failed again once those places were freed, since the writes still had their default 30 s, which round trips of 600 ms use up. They now have minutes. The bound on requests is as it was, and `brakes.test.ts` checks on a simulated clock that the node is kept full.
