# The proxy gave IDs that are not UTF-8 one meaning

Scripts: `proxy-ids-collide`
State: fixed

A model that tested the clients found it. Orders under `?id=M%FCller-1` and `?id=M%F6ller-1` were both told `saved 2`, and the log held one. Of 258 orders with binary or Latin-1 IDs, 130 were in the log.

The query's decoder turns each byte that is not UTF-8 into U+FFFD. The proxy now answers such a query with 400, as it did such an `Idempotency-Key`. A program that sent these IDs must encode them.

No other place decodes a name or an ID with loss. The proxy's path and the command line's arguments are refused if they are not UTF-8, and a node's HTTP interface takes only signed writes, hexadecimal IDs and tokens.

The proxy's test in `crates/keelway/tests/cli/apps.rs` has the case.
