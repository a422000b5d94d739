"""The house changes its key, and bans the old one with `--grants fall`, so the desk's role in the app falls. It then creates
a lot, and makes the desk an inviter of that lot alone. The desk admits a guest. An `app grant` of a third key must take no
right from either, since a key whose grant fell can be granted anew.

--control grants the third key in the lot, and not in the app. --typescript makes the `app grant` from TypeScript.
"""

from catalogkit import *

with Network() as net:
    carol = keys(net, "new", "desk", "guest", "carol")[-1]
    house = net.create("house")
    net.ok("app", "grant", "house", "desk", "--role", "inviter")
    net.ok("ns", "rotate", "house", "new")
    net.ok("app", "revoke", "house", "me", "--grants", "fall", "--key", "new")
    lot = net.create("lot", "--app", "house", "--key", "new")
    net.ok("grant", lot, "desk", "--role", "inviter", "--key", "new")
    net.ok("grant", lot, "guest", "--key", "desk")
    all(writes(net, lot, key) for key in ("desk", "guest")) or setup_failed("the new grants do not count")
    if CONTROL:
        told = net.text("grant", lot, "carol", "--key", "new")
    elif "--typescript" in sys.argv:
        told = typescript(net, f'client.app("{house}", {{ key }}).grant("{carol}")', "new")
    else:
        told = net.text("app", "grant", "house", "carol", "--key", "new")
    writes(net, lot, "carol") or finish(True, f"the third key cannot bid after {told}")
    lost = [key for key in ("desk", "guest") if not writes(net, lot, key)]
    again = net.run("grant", lot, "desk", "--role", "inviter", "--key", "new")[1][-1]
finish(
    bool(lost),
    f"the grant gave {told}; {lost} can no longer bid; granting the desk again: {again['reason'] or again['outcome']}",
)
