"""The house changes its key, gives the desk its role in the app again, and bans the old key with `--grants fall`. It then
creates a lot, in which the desk admits a guest. Neither that ban nor an `app grant` of a third key may take a right from
the desk or the guest.

--control grants the third key in the lot, and not in the app. --typescript makes the `app grant` from TypeScript.
"""

from catalogkit import *

with Network() as net:
    carol = keys(net, "new", "desk", "guest", "carol")[-1]
    house = net.create("house")
    net.ok("app", "grant", "house", "desk", "--role", "inviter")
    net.ok("ns", "rotate", "house", "new")
    net.ok("app", "grant", "house", "desk", "--role", "inviter", "--key", "new")
    net.ok("app", "revoke", "house", "me", "--grants", "fall", "--key", "new")
    lot = net.create("lot", "--app", "house", "--key", "new")
    writes(net, lot, "desk") or finish(True, "the fall bans a key that the new owner has granted")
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
