# A late retry of a rotation hands a seller's lot to a key that has been replaced

Scripts: `late-retry-hands-lot-to-former-owner`
State: fixed

A model that tested the clients found it, and no release had it. docs/rooms.md promises that `ns rotate` of a catalog hands its oversight on, or exits 5. [A retry of a rotation that a later one has replaced](retried-rotation-hands-nothing-on.md) should hand nothing on.

A lot's committee is down while a private catalog is rotated to a second key, and then to a third. Both commands exit 5 and ask to be repeated. Once the lot is back, the second still exits 5, since its key has no right there. The first exits 0 with no warning, and makes the second key the lot's only overseer. That key, which may have leaked, now reads a private lot that it never could. The present owner does not.

The first key may no longer read the catalog, so `crates/keelway/src/commands/rotate.rs` takes the `Succession` that it stored before the rotation. The guard in `App::hand_on` compares the rotation's number with that record's `policy_to`, which is always lower.

A stored record now hands on only while the rotation is the catalog's last entry, which any key can learn, though on a node's word. Otherwise the retry only checks the lots. And a retry that can read of a later rotation hands on to the present owners, where it used to succeed and keep the lots.

The cost is that any later entry of a private catalog makes the retry exit 5, until its key may read the catalog or the sellers repeat their creations.

The tests are the script and `a_retry_of_a_replaced_rotation_hands_on_to_the_present_owner`.
