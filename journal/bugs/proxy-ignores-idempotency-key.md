# The proxy ignores `Idempotency-Key` on batches and changes

Scripts: `proxy-ignores-idempotency-key`
State: open

A model that tested the clients found it. A write that is repeated under its ID lands once. The proxy's page gives `Idempotency-Key` as the way to name a write, and says of the calls that write that an `id` which differs from that header gets 400. It names no call that ignores the header.

A batch of three bids that was posted twice under one key left six bids in the log, and both calls got 200. A `PATCH` that set a size limit was repeated under its key after the owner had lifted the limit. It was saved again, and 48 of 50 saved bids were dropped. Both showed in 6 of 6 runs. The control, with the IDs in the items and in `?id=`, passed. A `PATCH` whose `id` and header differed got 200.

Only the handler of a single write reads the header, at `crates/keelway/src/commands/proxy/writes.rs:56`. `write_batch` and `Call::change` never see it, and draw automatic IDs. The proxy refuses an unknown parameter or field, so a caller has reason to think that the header was taken. The script accepts a fix that honours the header, and one that answers 400.

Grants, revocations, trims, closes, deletions and resumptions go through `Call::change` too. Two different changes under one key are both saved, where they should conflict.
