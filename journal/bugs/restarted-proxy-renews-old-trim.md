# After a proxy's restart, one caller's write lets another's trim drop a new era's writes

Scripts: `restarted-proxy-renews-old-trim`
State: fixed

A model that tested the clients found it. docs/clients.md promises that the proxy signs a number for the first era in which it saw it.

An archiver reads eleven entries through a proxy. A recovery loses five, and the proxy starts again from the same home. Other callers save 8 to 13 through it. The archiver's first trim below 12 is saved, and drops 8 to 11. If the proxy kept running, the trim is `other_era`.

[The fix for restarts](restarted-proxy-trims-new-era.md) passes the home's era as `FirstSeen(before)`. But `crates/protocol/src/writes.rs` takes `first_era(…).or(before)`, so the home counts only until the new process has any receipt or head of that namespace. The home does not keep how far each era was seen.

From reading, a named trim that is open when its proxy is killed has the same gap. With `FirstSeen`, `numbers::send` keeps its era only after the outcome.

The proxy now [signs every trim for era 0](stored-number-trims-new-era.md) unless its caller names another, so it needs no memory. Its callers must pass `era` to trim a recovered namespace. The test is `test_a_restarted_proxy_keeps_the_era_of_a_repeat`.
