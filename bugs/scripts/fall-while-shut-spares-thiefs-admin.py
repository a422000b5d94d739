"""A fall that the owners save in a shut catalog must reach the app's lots.

The promise: "a revocation with `--grants fall`, in the app or its catalog, also bans the keys whose roles fall with it", and signed bytes
are finished by `app sync` (docs/rooms.md). Owners repeat what no backup shows while the namespace is shut (docs/clients.md).

The steps: a thief with the founder's key makes `crony` an admin of the app. The heir takes the app over and creates a lot. After a
recovery the heir resumes the catalog with `--shut`, and revokes the founder with `--grants fall` by a proposal, as joint owners must.
Then it runs `ns resume --app` and `app sync`. It passes if `crony` cannot bid. With --control the proposal is saved after the opening.

The cause: `Rights::banned` (crates/client/src/app/rights.rs, and app-rights.ts) has a sync pass over each fall that was saved while the
catalog was shut. `History::may_be_a_repeat` cannot tell the owners' own from those that `resume` has repeated.
"""

from catalogkit import keys, writes
from decreekit import *

HEIR = ("--key", "heir")

with Network(3, THREE, STILL) as net:
    keys(net, "heir", "crony")
    house = net.create("house", "--recovery", "heir")
    net.create("first", "--app", "house")
    net.ok("app", "grant", house, "crony", "--role", "admin")
    net.ok("ns", "recover", house, "heir", "--app", *HEIR)
    lot = net.create("lot", "--app", house, *HEIR)
    files = nightly(net, net.nodes[:1])
    cut_power(net.nodes)
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files)
    net.ok("ns", "resume", house, "--app" if CONTROL else "--shut", *HEIR)
    net.ok("revoke", house, "me", "--grants", "fall", "--ungranted", "--propose", "fall", *HEIR)
    net.ok("sign", "fall", *HEIR)
    net.ok("submit", "fall")
    net.ok("ns", "resume", house, "--app", *HEIR)
    synced = net.text("app", "sync", house, *HEIR)[0]
    bids_on = writes(net, lot, "crony")
finish(bids_on and synced == 0, f"`app sync` exits {synced}, and the thief's admin {'bids' if bids_on else 'is out'}")
