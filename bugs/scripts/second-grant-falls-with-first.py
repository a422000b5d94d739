"""A saved grant stands while the right that it was made with stands, and one by an owner falls only with that owner
(crates/log/README.md, "Grants"). To keep some of a leaked key's writers, "grant them yourself" (docs/rights.md).

An admin makes a desk an inviter, and the desk grants a bidder. The admin's key leaks. In one namespace the owner makes the desk
an inviter itself, and in another it makes the desk an owner. The desk grants its bidder again, and is told `saved`. The owner then
revokes the admin, whose grants fall. The bidder must still be able to write in both.
With --control the desk makes only the second grant.

Cause: `Keys::with` (crates/log/src/grants.rs) records nothing if the same key's earlier grant of that role stands, though the new
one rests on another right. `Policy::keeps_grants_of` takes that for a repeat, so the leader saves a grant that has no effect.
"""

import keelway
from fieldnet import *

CONTROL = "--control" in sys.argv

with Network(3) as net:
    owner, admin, desk, bidder = (keelway.Key.generate() for _ in range(4))
    client, barred = keelway.connect([node.url for node in net.nodes], net.id, key=owner), []
    for rank in ("inviter", "owner"):
        ns = client.create(rank)
        client.grant(ns, admin.public, "admin")
        client.grant(ns, desk.public, "inviter", key=admin)
        if not CONTROL:
            client.grant(ns, bidder.public, key=desk)
        if rank == "owner":
            client.rotate(ns, [owner.public, desk.public], 1)
        else:
            client.grant(ns, desk.public, "inviter")
        again = client.grant(ns, bidder.public, key=desk)
        client.revoke(ns, admin.public, grants_fall_after=0)
        try:
            client.write(ns, b"bid", key=bidder)
        except keelway.NotYet as error:
            barred.append(f"the new {rank}'s grant was saved at {again.seq}, and its bidder is told {error.reason}")
    client.close()
finish(bool(barred), "; ".join(barred) or "both bidders still write")
