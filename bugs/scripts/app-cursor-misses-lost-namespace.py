"""An app's reader that resumes from its cursor is not told that a recovery has lost a whole namespace that it read.

docs/clients.md promises `diverged` to a reader that saw more, "whether it is running or resumes from a cursor".
A running reader is told. With --control the lot is listed before the backup, so only its bids are lost.
"""

from closingkit import *

with Network(3) as net:
    net.create("orders", "--app", "house")
    if CONTROL:
        net.create("lot", "--app", "house")
    time.sleep(2)
    backup = back_up(net, net.nodes[0])
    lot = net.create("lot", "--app", "house")
    save(net, "bid", 2, "lot")
    pipe = ("pipe", "--app", "house", "--cursor", "places", "--exec", "cat")
    "bid 1" in net.text(*pipe)[1] or setup_failed("the first run did not get the bids")

    recover_from(net, backup)
    net.ok("ns", "resume", "house", "--app")

    code, _, why = net.text(*pipe)
    is_told = code == 6 and lot in why
    finish(not is_told, f"after the loss of two bids that it had handled, `pipe --app` exits {code} and says {why!r}")
