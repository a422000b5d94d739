"""An app's last word on a role must hold in every lot once all its commands have exited 0, also where no leader orders them.

The promise: sweeps may overlap (docs/rooms.md). Where the catalog's owner is only an admin of a lot, or the leader is of 0.6.0,
a sweep looks at the catalog again after its writes (journal/ordering-sweeps.md, rule 4).

The steps are those of slow-sweep-undoes-later-grant, but the house has given its 1,000 lots to a seller and stays their admin.
--control lets the first command end before the others begin.

The cause: after a saved withdrawal, `Sweep::complete` (crates/client/src/app/sweep.rs, and `!firstStage` in app.ts) plans again
with the rights that it had. That plan finds nothing missing, so it returns without its second look at the catalog.
"""

import keelway
from catalogkit import *

with Network() as net:
    bidder, seller = keys(net, "bidder", "seller")
    net.create("house")
    net.ok("app", "grant", "house", "bidder")
    net.ok("app", "grant", "house", "me", "--role", "admin")
    names = "".join(f"lot {number}\n" for number in range(1000))
    lots = [line["ns"] for line in net.ok("ns", "create", "-", "--app", "house", "--timeout", "60s", stdin=names)]
    owner = keelway.Key.load(net.home / "home/keys/me.key")
    with keelway.connect([node.url for node in net.nodes], net.id, key=owner) as client:
        for lot in lots:
            client.rotate(lot, [seller])
        for _ in range(5):
            with client.read(lots, "next", follow=True) as changes:
                slow = net.spawn("app", "withdraw", "house", "bidder", "--timeout", "60s", stdout=subprocess.DEVNULL)
                next(changes)
                slow.wait() if CONTROL else slow.send_signal(signal.SIGSTOP)
            net.ok("app", "sync", "house", "--timeout", "60s")
            net.ok("app", "grant", "house", "bidder", "--timeout", "60s")
            slow.send_signal(signal.SIGCONT)
            slow.wait() and net.ok("app", "sync", "house", "--timeout", "60s")
            if lacking := [lot for lot in lots if "writer" not in client.policy(lot).roles(bidder)]:
                break
    is_out = not writes(net, (lacking or lots)[0], "bidder")
finish(
    is_out,
    f"the grant came last and all commands exit 0; the bidder is no writer in {len(lacking)} of 1000 lots, "
    f"and its bid is {'turned away' if is_out else 'saved'}",
)
