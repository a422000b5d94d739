# `app sync` succeeds while a banned key bids, or a replaced recovery key can take a lot

Scripts: `sync-hides-what-it-cannot-give`, `sync-leaves-trimmed-lots-recovery-key`
State: fixed

The manual names `app sync` as the step after a plain revocation in a catalog, or a change of its recovery keys. It exited 0 in three cases that left the danger in place.

- A sweep left out each ban that its key may not make, unless the command had named that ban. A sync names none, so it passed over a lot that had been sold.
- Only a lot's owner copies the recovery commitment, so an admin's sync passed over all of them.
- A lot whose listing is trimmed got only bans.

A sync now asks for all that the catalog has taken away. Where its key may not, the leader says `not_entitled`, and the command exits 5 and names the lot. A trimmed lot gets the new commitment if it holds a former one. A lot keeps a commitment that the catalog never had.

The tests are the two `a_sync_` cases in `cli/app_owners.rs`, and one in TypeScript's `app.test.ts`.
