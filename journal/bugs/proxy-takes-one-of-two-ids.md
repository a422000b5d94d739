# The proxy silently chose between two IDs for one write

Scripts: none
State: fixed

A model found that `keelway proxy`, given `?id=` and an `Idempotency-Key` that differed, used `id`. Two writes could so be taken for one, or one for two. Of two such headers it used the first.

It now answers 400 unless all the IDs are the same. The proxy's test in `crates/keelway/tests/cli/apps.rs` covers both cases. A node's HTTP API takes the ID only from the signed write, so it has no such choice.
