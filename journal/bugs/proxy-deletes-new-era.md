# One caller's write through a proxy lets another's deletion drop a new era's writes

Scripts: `proxy-deletes-new-era`
State: fixed

A model that tested the clients found it. docs/clients.md promises that a deletion is `other_era` if it would reach another era's entries, and that the proxy takes the first era, since its callers do not know of each other.

An archiver reads all eleven entries through a running proxy. A recovery loses five, and other callers save 8 to 13 through that proxy. The archiver's `DELETE` is saved, and all six are gone, though nobody has read them. If the writes go another way, the deletion is `other_era`. So is a trim in its place.

[The fix for restarts](restarted-proxy-trims-new-era.md) took `seq == Seq::MAX` out of `View::first_era` in `crates/protocol/src/view.rs`, so that a recovery that lost nothing holds back no deletion. That also dropped the guard where the proxy has shown lost entries. The manual does not state this exception.

The proxy now signs a deletion for era 0 unless its caller names another, [as it does a trim](stored-number-trims-new-era.md). Its callers must pass `era` to delete a recovered namespace. The test is `test_one_callers_read_does_not_renew_anothers_number`.
