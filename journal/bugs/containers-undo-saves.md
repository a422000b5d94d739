# Containers that shared a folder erased each other's cursors

Scripts: none
State: fixed

The model that made [the lock on saved cursors](two-readers-undo-saves.md) noted it. Three Node programs, each in a PID namespace of its own, made 180 updates to one value of a `folderStore`, and 106 were kept.

A claim on the lock was named after its process's number. Each container's program had the same number, or one that the others took for a process that had ended.

A claim's name now also holds a hash of the host's name and the PID namespace. A holder renews its claim four times a second, and one from elsewhere stands until it is 5 s old.
A Unix socket would have told at once whether its holder lives, but its path is limited to 108 bytes, and shared mounts often cannot carry one.

The test is "containers that share a folder undo none of each other's updates" in `sdk/typescript/test/store.test.ts`.

A container that is killed in the middle of a save holds up the next for at most 5 s. One that is frozen for longer in the middle of a save loses the lock, and [saves again](frozen-container-undoes-save.md).
