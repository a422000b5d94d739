# A trim that is repeated through a restarted proxy drops a new era's writes

Scripts: `restarted-proxy-trims-new-era`
State: fixed

A model that tested the clients found it. A trim is signed for the era of the call that it repeats under the same ID, or else for the one in which the client or home folder last saw the namespace.

An archiver trims eleven entries through its proxy, with an `Idempotency-Key`. A recovery loses five and the trim, and new writes are saved at 8 to 13. The proxy starts again from the same home. The repeated call is saved, and drops 8 to 11.

[The fix for repeats](repeated-trim-command-drops-new-era.md) keeps a proxy's eras only in memory. The proxy has a home, but uses neither `signed_era` nor `seen_era` of `crates/keelway/src/numbers.rs`. The manual says that a new client takes the present era, but a caller cannot tell that its proxy is new.

The proxy now signs through the same code as commands do. It costs a flush for each named call with a number. A deletion names no entry, and goes by the era last seen, or a recovery that lost nothing would hold it back. The test is `test_a_restarted_proxy_keeps_the_era_of_a_repeat`.
