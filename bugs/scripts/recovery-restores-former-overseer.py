"""A recovery that loses the handing on of a seller's lot must not let the catalog's former owner back in.

The house rotates its app. A first recovery loses that, and a second is also given a backup that holds it. Each owner
then resumes what it can. With --control the rotation is older than each backup.
"""

from closingkit import *

with Network(*THREE) as net:
    net.key("seller"), net.key("fresh")
    house = net.create("house", "--public")
    lot = net.create("lot", "--app", "house", "--public")
    net.ok("grant", lot, "seller", "--role", "admin")
    CONTROL and net.ok("ns", "rotate", "house", "fresh", "--app")
    early = take_backup(net, "early", house, lot)
    CONTROL or net.ok("ns", "rotate", "house", "fresh", "--app")
    bid(net, lot, "bid")["outcome"] == "not_yet" or setup_failed("the lot is not handed on")
    late = take_backup(net, "late", house, lot)

    def resume() -> None:
        for key in ("me", "fresh"):
            net.text("ns", "resume", house, "--app", "--key", key, "--timeout", "30s")

    recover_from(net, early)
    resume()
    recover_from(net, take_backup(net, "resumed", house, lot), flags=[late])
    resume()
    bid(net, lot, "bid", "--key", "seller")["outcome"] == "saved" or finish(True, "the lot is not resumed")
    outcome = bid(net, lot, "bid")["outcome"]
finish(outcome == "saved", f"the former owner's write to the seller's lot is {outcome}")
