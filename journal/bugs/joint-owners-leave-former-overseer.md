# A rotation to joint owners leaves the former key overseeing every seller's lot

Scripts: `joint-owners-leave-former-overseer`
State: fixed

A model that tested overseers found it, and no release had it. `ns rotate` of a catalog hands its oversight on.

A catalog with no admin is rotated to owners who must sign together. The command exits 0 with no warning, and TypeScript's `app.rotate` resolves. The former key still reads and closes each seller's private lot, and the new owners have no right there.

Such owners oversee through the catalog's admins, and an empty set of those was taken for nothing to do.

A rotation now fails if it leaves a former owner among a lot's overseers. The catalog is still rotated first, since nothing may hold up the rotation of a leaked key. So the former key keeps the lots until the owners name an admin, and it or the sellers repeat their command. The message says so.

The tests are `a_rotation_fails_while_a_former_owner_oversees_a_lot` and one in `app.test.ts`.
