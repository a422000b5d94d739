# A retried rotation exits 0 and hands nothing on

Scripts: `retried-rotation-hands-nothing-on`
State: fixed

A model that tested overseers found it, and no release had it. `ns rotate` of a catalog hands its oversight on.

A lot's committee is down during `ns rotate --id`, which rotates the catalog and exits 5. The same command then exits 0 with no warning, though the former key still reads and closes the lot. A retry after an `unknown` outcome would take the same path, with no warning at any time.

The former owner may no longer read the catalog, and the command dropped that error. The new key's repeat took a lot that it may not read for done.

The command now stores what is left in the home's `rotations` folder before it sends, and a retry finishes from there. A lot that the key may not read is a failure, unless no other key can have overseen it. So is an entry that lands between the reading and the rotation, unless the catalog can be read again. A retry of a rotation that a later one has replaced hands nothing on.

The cost is that a retry from another home prints `saved` and exits 5, even for a plain namespace, since it can learn nothing of it.

The test is `a_retried_rotation_succeeds_only_if_it_knows_that_nothing_is_left`.
