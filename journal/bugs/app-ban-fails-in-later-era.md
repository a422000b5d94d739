# After a recovery, one `--grants after` in a catalog keeps every later ban from its lots

Scripts: `app-ban-fails-in-later-era`
State: fixed

A model that tested the clients' eras found it. docs/rooms.md promises that a ban goes into each listed namespace, and succeeds if it is repeated.

A recovery loses nothing. Later the house revokes a desk in the catalog with `--grants after N`, and then bans a cheat. `app revoke` and TypeScript's `revoke` end with `other_era` at each repeat, and the cheat's bids are saved. Neither takes an era. Only a home that happens to have been given the lot's number gets through.

`missing_bans` in `crates/client/src/app/rights.rs` works out the lot's own number for that fall, from its policy entries. The client has [not given that number](stored-number-trims-new-era.md) to its caller, so `App::draft` signs it for era 0. The lot holds it back, and the cheat's ban comes behind it. `sdk/typescript/src/app.ts` does the same. Neither passes the era in which it read the policy.

A sweep now signs for the era that its client knows once it has read that policy, which costs nothing. The test is the script.
