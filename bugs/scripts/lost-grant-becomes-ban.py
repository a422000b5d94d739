"""A grant that a recovery has lost must be one that the owners can make again.

The promise: for a lost grant `resume` does nothing (docs/clients.md), since the owners can repeat it. A key that another owner has
granted first is not banned by `--grants fall` (docs/rooms.md).

The steps: an app's heir grants the founder's bidder again, and then revokes the founder with `--grants fall`. The bidder goes on. A
recovery loses both changes behind a bad byte in the catalog. The heir resumes the app, and revokes an unrelated key. It passes if
`app grant` then lets the bidder bid. With --control no byte is bad.

The cause: `resume` repeats the revocation, but not the grant that covered the fallen role. `Rights::banned`
(crates/client/src/app/rights.rs, and app-rights.ts) then has any sync ban the holder for ever, and no command says so.
"""

from catalogkit import keys, writes
from decreekit import *

with Network(3, THREE, STILL) as net:
    keys(net, "heir", "bob", "cheat")
    house = net.create("house")
    lot = net.create("lot", "--app", "house")
    net.ok("app", "grant", house, "bob")
    net.ok("ns", "rotate", house, "heir", "--app")
    net.create("BEFORE" + "x" * 50, "--app", house, "--key", "heir")
    net.ok("app", "grant", house, "bob", "--key", "heir")
    net.ok("app", "revoke", house, "me", "--grants", "fall", "--ungranted", "--key", "heir")
    writes(net, lot, "bob") or setup_failed("the bidder cannot bid before the recovery")
    time.sleep(7)
    cut_power(net.nodes)
    for segment in net.nodes[0].folder.glob("data/journal/*.segment"):
        if (at := segment.read_bytes().find(b'"BEFORE')) >= 0 and not CONTROL:
            with segment.open("r+b") as file:
                file.seek(at + 20)
                file.write(b"y")
    files = try_backup(net, net.nodes[0], "now")
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files)
    net.ok("ns", "resume", house, "--app", "--key", "heir")
    resumed = writes(net, lot, "bob")
    net.ok("revoke", house, "cheat", "--ungranted", "--key", "heir")
    again = net.text("app", "grant", house, "bob", "--key", "heir")[0]
    bids_on = writes(net, lot, "bob")
finish(
    not bids_on, f"the bidder bids after the resumption: {resumed}; after `cheat` is revoked its grant exits {again}"
)
