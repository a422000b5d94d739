# One bad byte in a killed survivor's last seconds costs other namespaces their later writes

Scripts: `bad-byte-ends-journal-tail`
State: fixed

A model that tested the fixes to backups found it. The changelog promises that one bad byte no longer costs a recovery other namespaces.

The power fails half a second after one write to `ledger` and twenty to `orders`. The only disk that is left has a bad byte in the write to `ledger`. Its backup exits 1, and says that the last seconds' writes may be missing. The recovery keeps none of the twenty, although their records and the notes of their commits are sound. It showed in 3 of 3 runs, and not without the bad byte. The loss is limited to what followed the last checkpoint.

## Cause

`Scanned::go_on` in crates/store/src/recovery.rs ends at the first record that fails its checksum, and `journal_tail` gives the backup nothing after it. A start needs an unbroken log, but a backup needs only each namespace's consecutive entries. The bad record's frame still gives its length, and each batch names its namespaces' first numbers.

## Fix

A backup that meets damage reads the tail again with `salvage_tail`, which finds each later frame by its own checksum. That also covers a bad frame, a bad header, an unreadable sector and a record that the checkpoint lists.

Skipping the bad record would not do. It may have replaced an earlier leader's entry, which a later note of a commit would then seem to cover. So across a loss an entry counts only if a later one of its own term is committed. The bad batch may also hold other namespaces' entries, and those are kept where a certified head in the journal proves them.

The damaged namespace itself still ends at its bad entry. The tests are in `crates/sim/tests/traps/salvage.rs`, which changes each byte of a tail in turn, and in `crates/core/src/restore/salvage.rs`.
