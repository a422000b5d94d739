# A catalog's ban that the outbox sent reached no lot

Scripts: `outbox-revocation-sweeps-nothing`
State: fixed

A model that tested 0.6.0 found it. A TypeScript server was killed during a `revoke` in a catalog. Its next run sent the write from the outbox and reported `saved`, and the key went on bidding in the lots.

Only the call itself swept. The write also left the outbox once the catalog had it, so a restart during the sweep left no trace.

A change from the outbox is now followed by the same sweep as its call, and a saved change stays in the outbox until that sweep has an outcome other than `unknown`.
The outbox holds no key, so the next run sweeps with the one that it connects with. A run with no key, or one that may not read the catalog, sweeps nothing, as with any signed bytes.

It is tested by "a catalog's ban stays in the outbox until it has reached the lots". A revocation from the outbox is reported one round trip later.
