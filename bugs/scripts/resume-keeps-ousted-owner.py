"""A change of owners and a revocation in a copy that a plan leaves out must be repeated, also if they go back to earlier owners.

An owner takes on a partner, and later rotates it out and revokes it. A first recovery loses the last two entries.
A second recovery is also given a backup that holds them. With --control a third key takes the partner's place.
"""

from closingkit import *

with Network(*THREE) as net:
    lot = net.create("lot")
    partner, third = map(net.key, ("partner", "third"))
    net.ok("ns", "rotate", lot, net.me, partner, "--threshold", "1")
    early = take_backup(net, "early", lot)
    net.ok("ns", "rotate", lot, net.me, *[third] * CONTROL, "--threshold", "1")
    net.ok("revoke", lot, partner)
    late = take_backup(net, "late", lot)
    recover_from(net, early, lot)
    recover_from(net, take_backup(net, "resumed", lot), flags=[late])
    print(net.text("ns", "resume", lot, "--timeout", "30s"))
    told = bid(net, lot, "bid", "--key", "partner")
finish(told["outcome"] == "saved", f"the revoked partner's bid is {told.get('reason') or told['outcome']}")
