"""The house's key leaks. The house takes a new key, revokes the old one in the catalog with `--grants after N`, and creates
a lot. It then learns that the leak is older than N, and that the thief had made itself an inviter of the app. So it runs
`app revoke --grants fall` on the old key. If that succeeds, neither the thief nor its friend may bid or read in any lot.

--control first revokes with `--grants stand`. --typescript makes the last ban from TypeScript.
"""

from catalogkit import *

with Network() as net:
    keys(net, "new", "thief", "friend")
    house = net.create("house")
    lots = {"vase": net.create("vase", "--app", "house")}
    net.ok("app", "grant", "house", "thief", "--role", "inviter")
    trusted = net.ok("read", "house")[-1]["seq"]
    for ns in (house, lots["vase"]):
        net.ok("ns", "rotate", ns, "new")
    net.ok("revoke", "house", "me", "--key", "new", "--grants", *(["stand"] if CONTROL else ["after", trusted]))
    lots["clock"] = net.create("clock", "--app", "house", "--key", "new")
    for lot in lots.values():
        net.ok("grant", lot, "friend", "--key", "thief")
    if "--typescript" in sys.argv:
        is_done = typescript(net, f'client.app("{house}", {{ key }}).revoke("{net.me}", {{ grants: "fall" }})', "new")[
            0
        ]
    else:
        is_done = not net.text("app", "revoke", "house", "me", "--grants", "fall", "--key", "new")[0]
    is_done or finish(False, "the ban says that it failed")
    left = [(key, name) for key in ("thief", "friend") for name, lot in lots.items() if writes(net, lot, key)]
finish(bool(left), f"the ban with `--grants fall` succeeded, and these still bid: {left}")
