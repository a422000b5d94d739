# An app's former owner stays an admin of every seller's lot

Scripts: `former-house-key-keeps-sellers-lots`
State: open after a failed attempt

A model that tested the clients found it, and no release had it. An app's bans reach every listed namespace.

A seller creates a private lot. The house rotates its catalog to a new key, which bans the old one. That exits 5 however often it is repeated, and the old key still reads and writes the lot. Under 0.5.0 it had no right there.

A creation now makes the catalog's owner an admin (`Rights::oversight`). That grant is the seller's, so it outlasts the rotation. The new key has no right in the lot, and [could not revoke an admin](banned-admin-keeps-sellers-lots.md) if it were one.

Revoking former owners unasked [did more harm](app-grant-revokes-former-owner.md), and was undone. The seller's next repeat copies the ban, and lets the new key in. Until then the new owner's invitations do not count there either. A cure without the seller needs a role that its holder can hand on, since no node reads a catalog.
