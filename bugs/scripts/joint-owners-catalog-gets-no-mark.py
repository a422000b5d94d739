"""A plain revocation in a catalog must reach the app's lots, or fail, also if the catalog's owners sign together.

The promise: a plain `revoke` in the catalog is followed by `app sync`, and a catalog gets its mark at its next listing or
sweep. Owners who must sign together can each list their own namespaces (docs/rooms.md).

The steps: two owners must both sign for a catalog. One lists an open lot, and runs `app sync`. Both sign a revocation in the
catalog, and the lot's owner submits it. If that exits 0, the revoked key must not bid. --control lets each owner sign alone.

The cause: `App::mark` (crates/client/src/app/marks.rs, and app.ts) does nothing for a key below an admin, which a joint owner is.
So the leader answers that this is no catalog, and `submit` sweeps nothing and says nothing.
"""

from catalogkit import *

with Network() as net:
    keys(net, "partner", "cheat")
    net.create("house")
    net.ok("ns", "rotate", "house", "me", "partner", "--threshold", "1" if CONTROL else "2")
    lot = net.create("lot", "--app", "house", "--open")
    net.ok("app", "sync", "house")
    ban = net.home / "ban"
    net.ok("revoke", "house", "cheat", "--ungranted", "--propose", ban)
    net.ok("sign", ban)
    CONTROL or net.ok("sign", ban, "--key", "partner")
    code, out, why = net.text("submit", ban)
    bids = writes(net, lot, "cheat")
finish(
    code == 0 and bids, f"`submit` exits {code} with {(out + why).strip()!r}; the revoked key's bid is saved: {bids}"
)
