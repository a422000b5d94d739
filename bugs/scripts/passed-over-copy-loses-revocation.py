"""A revocation that one of a plan's backups holds must be in force when the namespace opens.

A key is revoked between two backups. A first recovery has only the earlier one, and the owner resumes. A second recovery is
also given the later one, and the owner resumes again. With --control the first recovery has the later backup.
"""

from closingkit import *

with Network(*THREE) as net:
    ns, cheat = net.create("lot", "--open"), net.key("cheat")
    save(net, "bid", 3, ns)
    early = take_backup(net, "early", ns)
    net.ok("revoke", ns, cheat)
    late = take_backup(net, "late", ns)
    recover_from(net, late if CONTROL else early, ns)
    recover_from(net, take_backup(net, "resumed", ns), flags=[late])
    code = net.run("ns", "resume", ns, "--timeout", "30s")[0]
    told = bid(net, ns, "bid", "--key", "cheat")
finish(
    told["outcome"] == "saved",
    f"`ns resume` exits {code}, and the revoked key's bid is {told['outcome']} ({told['reason']})",
)
