# A role that fell in the catalog stayed in the app's lots

Scripts: `plain-fall-spares-thiefs-app-role`
State: fixed

A model that tested 0.6.0 found it. An heir revoked a stolen key in the catalog with `--grants fall`, and ran `app sync`. Both exited 0, and the admin that the thief had made stayed an admin of each lot.

A lot's copy of a role has its copier as issuer, so it does not fall with the original. `app revoke` bans the holders by name, but only for the issuers that its caller names, and a sync names none.

A sync now bans the holder of each role that has fallen, unless another owner has given it that role. It records those bans in the catalog if its key may, and gives them to the lots in any case. So a plain revocation ends as `app revoke` does, and the next sync finishes one that 0.6.0 saved.

It is tested by `a_role_that_falls_in_the_catalog_ends_in_its_lots` and its twin in TypeScript. A sync in TypeScript asks for the catalog's head once more.
