"""`ns resume --app` must be able to open an app's lots when it repeats a lost rotation of the catalog.

The house hands its private catalog and its lots to a new key. A first recovery loses that, and a second is also given a
backup that holds it. Both keys then run `ns resume --app` in turn, three times. With --control the catalog is public.
"""

from closingkit import *

with Network(*THREE) as net:
    net.key("fresh")
    house = net.create("house", *["--public"] * CONTROL)
    lots = [net.create(name, "--app", "house", "--public") for name in ("one", "two")]
    early = take_backup(net, "early", house, *lots)
    for ns in (house, *lots):
        net.ok("ns", "rotate", ns, "fresh")
    late = take_backup(net, "late", *lots)
    recover_from(net, early, house, *lots)
    recover_from(net, take_backup(net, "resumed", house, *lots), flags=[late])
    for key in ("me", "fresh") * 3:
        print(key, net.text("ns", "resume", house, "--app", "--key", key, "--timeout", "30s"))
    told = [bid(net, lot, "bid", "--key", "fresh") for lot in lots]
told = [answer["reason"] or answer["outcome"] for answer in told]
finish(told != ["saved"] * 2, f"after three runs as each key, the new owner's writes to the lots are {told}")
