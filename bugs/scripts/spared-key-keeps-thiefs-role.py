"""A role that fell in the catalog must not be all that lets a key into the app's lots.

The promise: a revocation with `--grants fall` ends the roles that the key gave, and an owner's withdrawal in the catalog reaches every
lot. `app sync` exits 5 unless the app's rights hold everywhere (docs/rooms.md).

The steps: a thief with the founder's key makes `desk` a reader and a writer of the app. The heir takes the app over, creates a lot,
makes `desk` an admin, and revokes the founder with `--grants fall`. Later the heir withdraws `admin`, the only role that the catalog
still gives `desk`, repeats the revocation, and syncs.
It passes if `desk` can then neither bid in the private lot nor read it. With --control the thief grants nothing.

The cause: `Rights::is_spared` (crates/client/src/app/rights.rs, and app-rights.ts) spares the holder of a covering role for good. But
each lot's copy of the fallen role has its copier as issuer, so it does not fall, and no sweep ever withdraws it.
"""

from catalogkit import *

with Network() as net:
    keys(net, "heir", "desk")
    house = net.create("house", "--recovery", "heir")
    net.create("first", "--app", "house")
    if not CONTROL:
        net.ok("app", "grant", house, "desk", "--role", "reader"), net.ok("app", "grant", house, "desk")
    net.ok("ns", "recover", house, "heir", "--app", "--key", "heir")
    lot = net.create("lot", "--app", house, "--key", "heir")
    net.ok("app", "grant", house, "desk", "--role", "admin", "--key", "heir")
    net.ok("app", "revoke", house, "me", "--grants", "fall", "--ungranted", "--key", "heir")
    net.ok("app", "withdraw", house, "desk", "--role", "admin", "--key", "heir")
    net.ok("app", "revoke", house, "me", "--grants", "fall", "--ungranted", "--key", "heir")
    synced = net.text("app", "sync", house, "--key", "heir")[0]
    later = net.create("later", "--app", house, "--key", "heir")
    in_later, in_lot = [(writes(net, ns, "desk"), reads(net, ns, "desk")) for ns in (later, lot)]
finish(
    any(in_lot),
    f"`app sync` exits {synced}; whether `desk` writes and reads: {in_later} in a later lot, {in_lot} in the lot",
)
