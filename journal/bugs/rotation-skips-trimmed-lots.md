# A rotation passes over lots whose listings were trimmed, in silence

Scripts: `rotation-skips-trimmed-lots`
State: fixed

A model that tested overseers found it, and no release had it. `ns rotate` of a catalog hands its oversight on, and the command line's bans reach the namespaces that its home has seen listed.

The house trims its catalog and then rotates it. The command exits 0 with no warning. The former key still reads and closes a seller's private lot. The new key has no right there, so its bans exit 5.

A rotation read only the entries that the catalog keeps.

Like a ban, it now recalls the listings that its home has made, and fails if others may have been trimmed. Rust and TypeScript have no home, so they hand on the rest and fail with `trimmed`. A catalog that only one key could ever write has no sellers, and passes.

`ns rotate` serves every namespace, and [cannot always tell a catalog](rotation-misses-unmarked-catalog.md). The cost is that it exits 5, though saved, for a plain namespace whose data is all trimmed and that has given some key both `writer` and `reader`.

The tests are `a_rotation_succeeds_only_if_it_knows_every_trimmed_listing` and one in `app.test.ts`.
