# A rotation to joint owners leaves the former key overseeing every seller's lot

Scripts: `joint-owners-leave-former-overseer`
State: open

A model that tested overseers found it, and no release had it. `ns rotate` of a catalog hands its oversight on.

A catalog with no admin is rotated to owners who must sign together. The command exits 0 with no warning, and TypeScript's `app.rotate` resolves. The former key still reads and closes each seller's private lot, and the new owners have no right there.

`History::overseers_under` gives the catalog's admins for such owners, and so no key. `lacks_overseers` takes an empty set for nothing to do, and `Succession::hand_on` reports success. By then the former key cannot read the catalog to repeat the command.
