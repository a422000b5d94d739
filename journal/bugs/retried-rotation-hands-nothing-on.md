# A retried rotation exits 0 and hands nothing on

Scripts: `retried-rotation-hands-nothing-on`
State: open

A model that tested overseers found it, and no release had it. `ns rotate` of a catalog hands its oversight on.

A lot's committee is down during `ns rotate --id`, which rotates the catalog and exits 5. The same command then exits 0 with no warning, though the former key still reads and closes the lot. A retry after an `unknown` outcome would take the same path, with no warning at any time.

The former owner may no longer read the catalog, so `App::succession` fails with `NotReader`. The repeated ID is answered `saved`, and `commands/rotate.rs` drops every error but a time-out.

The same command with the new key also exits 0 and prints nothing, since `hand_on` takes a lot that it may not read for done.
