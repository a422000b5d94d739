# Writes to a dead committee used up a client that a sound lot shared

Scripts: `dead-lot-fills-shared-client`, `dead-lots-fill-every-client`
State: fixed

A model that tested steady load found it. 27% of the sound lot's writes were `unknown`, as the client had too many open writes. Part of each client's room is now [spare](../spare-room.md).

On a crowded host two of TypeScript's calls to the sound lot still ended `unknown`, for two causes.

- **The client gave its socket 256 MB in one turn,** before it could read the first refusal, and 200 MB more on each new connection. Large lone writes now wait in the client once the socket has taken 8 MiB. The first sound write took 0.6 to 0.9 s in four runs, where it had taken 2.7 to 3.8 in three.
- **A client that has not heard of a namespace's committee brakes it with the parent,** behind all of the parent's writes. In every client, a brake on a whole committee now tries its newest write ten times a second. One answer then shows the client its committee.

Holding back the socket alone made it worse in two runs of three, since the sound write was then refused once, and braked. A sound write can still wait, if newer ones keep coming for the dead committee's namespaces.
