# A catalog's owner can revoke a seller's own admins

Scripts: none
State: fixed, since [an app holds only what its owner lists](../owners-of-an-app.md). The rest of this page describes `09b51ef6`.

This is a cost of [overseers](banned-admin-keeps-sellers-lots.md), which the model that added them named. Under 0.5.0 a catalog's owner had no right in a seller's lot. It can now read, write and close the lot, and bar the seller's own admins for good. It cannot bar the seller, who can revoke it.

Letting an overseer revoke only the app's admins was weighed, and not built. A seller's creation copies those as its own grants, and no node reads a catalog, so a committee cannot tell the two kinds apart. And a banned key could then stay in a lot whose seller made it an admin.

The ignored test is `a_catalogs_owner_cannot_revoke_a_sellers_own_admin`.
