"""`resume` must repeat a lost rotation back to an earlier owner, and the revocation of the key that it replaced.

The owner hands a lot to a desk. The desk's key leaks, so the lot is rotated back and that key is revoked. A first recovery
loses both entries, and a second is also given a backup that holds them. With --control the lot goes to a new key instead.
"""

from closingkit import *

with Network(*THREE) as net:
    net.key("desk"), net.key("fresh")
    heir = "fresh" if CONTROL else "me"
    lot = net.create("lot", "--public")
    net.ok("ns", "rotate", lot, "desk")
    early = take_backup(net, "early", lot)
    net.ok("ns", "rotate", lot, heir, "--key", "desk")
    net.ok("revoke", lot, "desk", "--key", heir)
    late = take_backup(net, "late", lot)
    recover_from(net, early)
    net.ok("ns", "resume", lot, "--key", "desk", "--timeout", "30s")
    recover_from(net, take_backup(net, "resumed", lot), flags=[late])
    for key in ("desk", heir):
        print(net.text("ns", "resume", lot, "--key", key, "--timeout", "30s"))
    told = {key: bid(net, lot, "bid", "--key", key) for key in ("desk", heir)}
told = {key: answer["reason"] or answer["outcome"] for key, answer in told.items()}
finish(told["desk"] == "saved", f"the revoked key's write is {told['desk']}, and the last owner's is {told[heir]}")
