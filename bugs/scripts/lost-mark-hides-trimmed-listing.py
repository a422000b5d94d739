"""A reader of an app must be told when a trim takes a listing that it never saw, also after a recovery.

The nodes are copied, 6 lots are listed, and `pipe --app --cursor` reads them. The copies are restored and the app is resumed.
A new lot is listed and saves 5 bids, and the catalog is trimmed. The next run must give those bids or report the catalog.
With --control the 6 lots are never listed, so the recovery loses none of the catalog.
"""

from connectorskit import *

with Network() as net:
    lots(net, "old")
    catalog = net.run("ns", "show", "house")[1][0]["ns"]
    pipe = ("pipe", "--app", "house", "--cursor", "places", "--exec", "cat >> got")
    time.sleep(1)
    copy_folders(net, "copy")
    CONTROL or lots(net, *(f"lost-{number}" for number in range(6)))
    net.ok(*pipe)
    restore(net, "copy")
    net.ok("ns", "resume", "house", "--app")
    lots(net, "fresh")
    save(net, "new", 5, "fresh")
    net.ok("ns", "trim", "house", "--below", net.run("ns", "show", "house")[1][0]["last_seq"] + 1, "--era", 1)
    code, _, why = net.text(*pipe)
    print(why)
    new = sum(text.startswith("new") for text in data_in(net.home / "got"))
finish(
    new < 5 and catalog not in why,
    f"the run exits {code}, gives {new} of the new lot's 5 bids, and {'reports' if catalog in why else 'does not report'} the catalog",
)
