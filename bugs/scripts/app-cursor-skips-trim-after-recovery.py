"""After a recovery has shortened a catalog, an app's reader passes over the trimmed entries of a new lot in silence.

All of a lot that is listed after the first read is owed to the reader, so a trim there must be reported. But the
catalog's place still lies past the new listing. With --control the recovery loses none of the catalog.
"""

from closingkit import *

with Network(3) as net:
    net.create("orders", "--app", "house")
    time.sleep(2)
    backup = back_up(net, net.nodes[0])
    for number in range(0 if CONTROL else 4):
        net.key(f"cheat{number}")
        net.ok("revoke", "house", f"cheat{number}", "--ungranted")
    pipe = ("pipe", "--app", "house", "--cursor", "places", "--exec", "cat")
    net.ok(*pipe)

    recover_from(net, backup)
    net.ok("ns", "resume", "house", "--app")
    net.create("lot", "--app", "house")
    save(net, "bid", 4, "lot")
    net.ok("ns", "trim", "lot", "--below", "6@1")

    code, out, why = net.text(*pipe)
    bids = out.count('"bid ')
    finish(code == 0 and bids < 4, f"`pipe --app` gives {bids} of 4 bids, exits {code} and says {why!r}")
