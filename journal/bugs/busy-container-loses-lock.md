# A container with a slow disk lost its lock while it ran, and erased another's cursor

Scripts: `busy-container-loses-lock`
State: fixed

A model that tested the clients found it. Two containers shared a `folderStore`. The first saved a cursor while its flushes took 7 s and its outbox stored eight bids. The second took the lock after 5 s and saved, and the first overwrote that. The second's reader then skipped a bid after a restart.

[A holder renews its claim](containers-undo-saves.md) four times a second, but each renewal waited for one of Node's four pool threads, and the flushes held them all.

It now renews on the program's own thread. That costs a blocking change of a file's time, only in saves that last over a quarter of a second. A container that is frozen, or whose program is blocked, for 5 s in the middle of a save loses the lock, and [saves again](frozen-container-undoes-save.md).

The test is "a claim is renewed while a slow disk holds all of Node's threads" in `sdk/typescript/test/store.test.ts`.
