"""A fall that joint owners save in a shut catalog must reach the app's lots, or `app sync` must say that it has not.

The promise: "a revocation with `--grants fall`, in the app or its catalog, also bans the keys whose roles fall with it", and `app sync`
exits 5 unless a ban holds everywhere (docs/rooms.md). Owners repeat what no backup shows while the namespace is shut (docs/clients.md).

The steps: a thief with the founder's key makes `crony` an admin of the app. The heir takes the app over, creates a lot, and shares the
catalog with a partner, so that both must sign. After a recovery they resume the catalog with `--shut`, revoke the founder with
`--grants fall`, and open it. The heir resumes the lots and runs `app sync`. It passes if `crony` cannot bid, or if the sync fails.
With --control they revoke after the opening.

The cause: `Rights::banned` (crates/client/src/app/rights.rs, and app-rights.ts) has a sync pass over each fall that was saved while the
catalog was shut. `Rights::spared` withdraws those roles only for a key that owns the catalog alone.
"""

from catalogkit import keys, writes
from decreekit import *

HEIR = ("--key", "heir")


def jointly(net, *words):
    net.ok(*words, "--propose", "proposal", *HEIR)
    net.ok("sign", "proposal", *HEIR), net.ok("sign", "proposal", "--key", "partner")
    net.ok("submit", "proposal")
    (net.home / "proposal").unlink()


with Network(3, THREE, STILL) as net:
    keys(net, "heir", "partner", "crony")
    house = net.create("house", "--recovery", "heir")
    first = net.create("first", "--app", "house")
    net.ok("app", "grant", house, "crony", "--role", "admin")
    net.ok("ns", "recover", house, "heir", "--app", *HEIR)
    lot = net.create("lot", "--app", house, *HEIR)
    net.ok("ns", "rotate", house, "heir", "partner", "--threshold", "2", *HEIR)
    files = nightly(net, net.nodes[:1])
    cut_power(net.nodes)
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files)
    jointly(net, "ns", "resume", house, *([] if CONTROL else ["--shut"]))
    jointly(net, "revoke", house, "me", "--grants", "fall", "--ungranted")
    CONTROL or jointly(net, "ns", "resume", house)
    for ns in first, lot:
        net.ok("ns", "resume", ns, *HEIR)
    synced = net.text("app", "sync", house, *HEIR)[0]
    bids_on = writes(net, lot, "crony")
finish(bids_on and synced == 0, f"`app sync` exits {synced}, and the thief's admin {'bids' if bids_on else 'is out'}")
