# Python dropped writes that a call had taken, or exited 0 after they failed

Scripts: `forkserver-drops-writes`, `async-write-not-taken`
State: fixed

A model that tested the clients found it. A `forkserver` worker gave a writer 1,000 bids and exited 0 with none saved. An awaited write whose task was cancelled before it first ran was never sent.
Rust's `grant` and `revoke` did nothing until they were awaited. It was also known that a program which never closed its client exited 0 when its writes failed.

`multiprocessing` clears a worker's exit handlers after the worker has imported its module. The awaited calls were coroutines, whose bodies run late. And Python gives an exit handler no way to set the status.

The handlers are now added again when a worker starts. Every write is taken by a plain call, which returns the wait. In Rust each entry of a change is started by the outcome of the one before it, and `flush` counts the change as a whole.
A writer's failure that no call raised, or any failure during the exit, turns the status 0 into 1, from the C library's last exit handler.

The tests are in `sdk/python/tests/test_endings.py` and `crates/client/tests/changes.rs`. The test of an untold failure expected the status 0, and now expects 1.

A bad argument to an awaited write now raises at the call. In a forked worker, and with a C library other than glibc, the status 1 also replaces the program's own status of failure.
