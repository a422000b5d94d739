"""An app's ban that `ns resume --app` repeats in the catalog must be in force in every lot that it opens.

A first recovery loses a ban, and a lot is then created. A second recovery is also given a backup that holds the ban.
With --control the first recovery has that backup.
"""

from closingkit import *

with Network(*THREE) as net:
    catalog, cheat = net.create("house"), net.key("cheat")
    early = take_backup(net, "early", catalog)
    net.ok("app", "revoke", "house", cheat, "--ungranted")
    late = take_backup(net, "late", catalog)
    recover_from(net, late if CONTROL else early)
    net.ok("ns", "resume", "house", "--app", "--timeout", "30s")
    lot = net.create("lot", "--app", "house", "--open")
    recover_from(net, take_backup(net, "resumed", catalog, lot), flags=[late])
    code = net.run("ns", "resume", "house", "--app", "--timeout", "30s")[0]
    there, here = (bid(net, ns, "bid", "--key", "cheat") for ns in (catalog, lot))
finish(
    here["outcome"] == "saved",
    f"`ns resume --app` exits {code}. The catalog says {there['reason']}, and the bid in the lot is {here['outcome']}",
)
