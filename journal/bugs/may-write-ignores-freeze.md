# `may-write` says yes in a frozen namespace

Scripts: `may-write-ignores-freeze`
State: fixed

A model that tested recoveries found it. After a recovery and before `ns resume`, `may-write` says yes for a granted writer, whose write is told `not_yet` because the namespace is frozen.

`may_write_at` in `crates/log/src/trail.rs` judges by policy entries alone, and a freeze comes from a decree, which is no entry of the namespace. For the same key in a shut namespace it says "not a writer", though the grant stands.

Nothing lands that should not.

The trail now keeps the era of its head's certificate, which says whether the next number is frozen. A past number was frozen if its entry is the first `Resume` of an era. The answers are `frozen` and `shut`, on the command line and on the admin port, which are the only two callers.
A revoked key is still told `revoked`, since that holds whatever the owners do. `it_says_when_the_namespace_is_frozen_or_shut` shows both, for the next number and for past ones.
