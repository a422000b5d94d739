# Named writes with `expect_seq` hold up every caller of a proxy

Scripts: `conditional-writes-hold-up-proxy`
State: fixed

A model that tested the clients found it, and no release had it. It takes no fault and no recovery.

64 callers each append to a namespace of their own, with `expect_seq` and an ID. The proxy saves 120 to 200 writes a second, and another caller's plain write takes 300 to 440 ms. Without the IDs, or with the proxy of 0.5.0, it saves about 2,500, and the plain write takes 20 ms. The host was busy.

[The fix for restarts](restarted-proxy-trims-new-era.md) costs a flush for each named call with a number. But `keep_signed` in `crates/keelway/src/numbers.rs` flushes under one lock for the whole network's folder, and waits for both on the runtime's threads. So such calls go one at a time, and eight of them stop all else in the process. From reading, they also push a trim's record out of the 1,024 that a namespace keeps.

The proxy [guesses no era](stored-number-trims-new-era.md) for a trim or a deletion any more, so it keeps no record in its home. A restarted proxy treats an expected number as any new client does. The test is the script.
