# A TypeScript worker of a large app lost its lease for ever

Scripts: `large-app-costs-typescript-worker-its-lease`
State: fixed

A model that tested the clients found it. With 30,000 lots and a lease of 1 s, or 140,000 and the default, a lone worker got no entry and grew past 2.4 GB.

It started every lot's read at once. Its renewal was signed and sent behind them all, so the lease lapsed, and the next claim started them all again.

Reads now start in turns of 256, as Rust's do in larger ones. A read that is slow gives up its turn after half a second, so a committee that is down holds up no others for long.

The cost is that an app's reads start at 256 for each round trip at most. The test is "a reader of a large app starts its reads in turns".
