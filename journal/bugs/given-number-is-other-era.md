# A number from `ns show`, or from a read that starts at a number, is signed for era 0

Scripts: `given-number-is-other-era`
State: fixed

A model that tested the clients' eras found it. docs/clients.md promises the era "in which this client or home folder gave you that very number".

A namespace is created after a recovery, so it has only one era. A client reads from entry 8 to the end, and writes with the next as its expected number. That is `other_era` in the command line, Python and TypeScript, and so is a trim of what was read. So is a write after the `last_seq` of `ns show`. The same happens to a read from the floor that a `trimmed` error has just named, if the failed read began at a number.

A reader with `has_bare_start` [gives no numbers](stored-number-trims-new-era.md) by design, in `crates/protocol/src/reads.rs` and `sdk/typescript/src/feed.ts`, but the manual does not say so. `ns show` does not record its number either.

With [the new record](own-writes-renew-old-trim.md), a number from any read or from a location counts as an expected number. The script failed before that and passes now. The cost is that a read from a stored number now permits a write that expects the next one, so `conformance/test_eras.py` no longer expects that write to be refused.

That record is gone, since [the caller now passes the era](../numbers.md). The script checks that each of these numbers comes with its era, and is taken back with it.
