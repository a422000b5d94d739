"""A revocation in a copy that a plan leaves out must be repeated, whatever has become of its signer.

A first recovery loses a ban in three lots. One's owner then changes its key. In another the admin who signed the ban is
then revoked. In the third that admin's grant was lost too. A second recovery is also given a backup that holds the bans.
With --control each signer has its right throughout.
"""

from closingkit import *

with Network(*THREE) as net:
    lots = {name: net.create(name, "--open") for name in ("rotated", "admin-left", "admin-lost")}
    cheat, moderator, heir = map(net.key, ("cheat", "moderator", "heir"))
    for name in ["admin-left", *["admin-lost"] * CONTROL]:
        net.ok("grant", name, moderator, "--role", "admin")
    early = take_backup(net, "early", *lots.values())
    CONTROL or net.ok("grant", "admin-lost", moderator, "--role", "admin")
    for name in lots:
        net.ok("revoke", lots[name], cheat, "--key", "me" if name == "rotated" else "moderator")
    late = take_backup(net, "late", *lots.values())
    recover_from(net, early, *lots.values())
    if not CONTROL:
        net.ok("revoke", "admin-left", moderator)
        net.ok("grant", "rotated", net.me, "--role", "reader")
        net.ok("ns", "rotate", "rotated", heir)
    recover_from(net, take_backup(net, "resumed", *lots.values()), flags=[late])
    for name, ns in lots.items():
        owner = "heir" if name == "rotated" and not CONTROL else "me"
        print(name, net.text("ns", "resume", ns, "--key", owner, "--timeout", "30s"))
    taken = [name for name, ns in lots.items() if bid(net, ns, "bid", "--key", "cheat")["outcome"] == "saved"]
finish(bool(taken), f"the revoked key's bid is saved in {taken}")
