"""A role that falls in an app's catalog must not stay in the app's lots once the revocation has exited 0.

The promise: a plain `revoke` in a catalog is followed by `app sync`, and a ban exits 5 unless it holds everywhere. With
`--grants fall`, the rights that the key gave end too (docs/rooms.md, docs/rights.md).

The steps: a thief with the owner's key makes itself an admin of the app. The heir takes the app over and creates a lot. It then
revokes the stolen key in the catalog with `--grants fall`, and runs `app sync`. The thief must then be out of both lots.
--control uses `app revoke` for the plain one.

The cause: a lot's copy of a role has its copier as issuer, so it does not fall with the original. `Rights::banned`
(crates/client/src/app/rights.rs, and app-rights.ts) bans such holders only for keys that the caller names, and a sync names none.
"""

from catalogkit import *

with Network() as net:
    keys(net, "heir", "thief", "friend")
    house = net.create("house", "--recovery", "heir")
    lots = {"old": net.create("old", "--app", "house")}
    net.ok("app", "grant", house, "thief", "--role", "admin")
    net.ok("ns", "recover", house, "heir", "--app", "--key", "heir")
    lots["new"] = net.create("new", "--app", house, "--key", "heir")
    ban = net.text(*["app"] * CONTROL, "revoke", house, "me", "--grants", "fall", "--key", "heir")[0]
    sync = net.text("app", "sync", house, "--key", "heir")[0]
    held = [name for name, lot in lots.items() if answered(net, "grant", lot, "friend", "--key", "thief")]
finish(
    bool(held) and ban == 0,
    f"the revocation exits {ban} and the sync {sync}; the thief is still an admin of the lots {held}",
)
