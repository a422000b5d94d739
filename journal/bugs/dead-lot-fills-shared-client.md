# Writes to a dead committee used up a client that a sound lot shared

Scripts: `dead-lot-fills-shared-client`, `dead-lots-fill-every-client`
State: fixed

A model that tested steady load found it. 27% of the sound lot's writes were `unknown`, as the client had too many open writes. Part of each client's room is now [spare](../spare-room.md).

On a crowded host the script has failed in two full runs of all scripts, on `053f243b` and on `7bdb7c27`. In the second, two of TypeScript's calls to the sound lot ended `unknown`. That was not traced.
