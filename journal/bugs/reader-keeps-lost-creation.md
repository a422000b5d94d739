# A reader is told to keep entry 1 of a namespace that was lost whole

Scripts: `reader-keeps-lost-creation`
State: fixed

A model that tested the core found it, with [the checker of records](../../bugs/record/README.md). docs/clients.md promises that a reader which undoes the entries after the cursor of `diverged` has the log's entries.

A recovery lost a namespace whole. Its owner created it again, and resumed it. A reader that then came with its old cursor was told that 1 entry remains. It kept the lost creation, with another time, and never got the new one. A reader that comes before the new creation is told 0. The checker saw it in Python, TypeScript and readers of apps and groups. No data entry is affected.

## Cause

`Eras::shared_with`, in crates/log/src/eras.rs, takes all entries before the first `Resume` for era 0's, though a creation can be of a later era. crates/protocol/src/reads.rs concludes that a namespace was created again only if `shared` is not below the reader's place, which ends with that `Resume`. The cursor that it gives has no root, so the next read checks nothing.

## What was tried

A reader was told to keep nothing whenever only entry 1 came before the `Resume`. The simulator then found readers that were told to undo an entry 1 which remained. Nothing in the log tells a kept creation from a new one, and a cursor holds only the root of all its entries. A cure needs a creation that names its era, or a cursor that holds the hash of entry 1.

## The fix

That attempt is now the rule, in Rust and TypeScript: a reader that shares only entry 1 is told to keep nothing. Entry 1 holds no data, so reading it again costs nothing, and the simulator and the checker of records allow just that entry to be undone though it remains. The test is `a_reader_that_shares_only_the_creation_keeps_nothing`.
