# `may-write` says yes in a frozen namespace

Scripts: `may-write-ignores-freeze`
State: open for lack of time

A model that tested recoveries found it. After a recovery and before `ns resume`, `may-write` says yes for a granted writer, whose write is told `not_yet` because the namespace is frozen.

`may_write_at` in `crates/log/src/trail.rs` judges by policy entries alone, and a freeze comes from a decree, which is no entry of the namespace. For the same key in a shut namespace it says "not a writer", though the grant stands.

Nothing lands that should not. The cure is an answer for each of the two states.
