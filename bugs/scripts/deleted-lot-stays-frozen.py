"""Once an app is resumed after a recovery, its readers must read it again, although one of its lots was deleted earlier.

An app has two private lots and a granted reader. The owner deletes one lot. Two disks of three are lost, the stewards recover
everything, and the owner runs `ns resume --app`. The reader must get the other lot's bids from `read --app`, and must not be
told to wait for a resumption of the deleted lot. With --control no lot is deleted.
"""

from decreekit import *

with Network(3, THREE) as net:
    net.key("auditor")
    for lot in ("old", "orders"):
        net.create(lot, "--app", "shop")
    net.ok("grant", "shop", "auditor", "--role", "reader")
    net.ok("app", "grant", "shop", "auditor", "--role", "reader")
    saved = save(net, "early", 5)
    if not CONTROL:
        net.ok("ns", "delete", "old")
    net.ok("read", "--app", "shop", "--key", "auditor")
    time.sleep(2)
    cut_power(lost := net.nodes[1:])
    power_on(lost, on_new_disks=lost)
    must_recover(net, nightly(net, net.nodes[:1]))
    print("resume --app:", net.text("ns", "resume", "shop", "--app", "--timeout", "20s"))
    print("resume old:", net.text("ns", "resume", "old"))
    saved |= save(net, "late", 5)
    code, entries, why = net.run("read", "--app", "shop", "--key", "auditor")
    got = {entry.get("data") for entry in entries} & set(saved.values())
    alone = net.text("read", "old", "--key", "auditor")[2]
finish(
    bool(code) or len(got) < len(saved) or "frozen" in alone,
    f"`read --app` exits {code} with {len(got)} of {len(saved)} bids: {last(why)!r}. A read of the other lot says {last(alone)!r}",
)
