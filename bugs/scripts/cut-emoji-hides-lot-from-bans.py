"""A TypeScript program names a lot after the start of its title, and `slice` cuts an emoji in half. If `app.create` takes that
name, the command line's ban and `read --app` must reach the lot.

--control cuts after the emoji.
"""

from catalogkit import *

with Network() as net:
    keys(net, "cheat", "bob")
    net.create("house")
    net.ok("app", "grant", "house", "cheat", "bob")
    create = lambda title, end: typescript(
        net, f'client.app("house").create("{title} \\u{{1F3BB}} of 1720".slice(0, {end}))'
    )
    made = [create("Fiddle", 9), create("Violin", 9 if CONTROL else 8)]
    made[0][0] or finish(True, f"a name with a whole emoji is turned away: {made[0][1]}")
    lots = [lot for is_made, lot in made if is_made]
    all(writes(net, lot, "bob") for lot in lots) or setup_failed("the app's writer cannot bid")
    read, entries, _ = net.run("read", "--app", "house")
    seen = len({entry["ns"] for entry in entries if entry["kind"] == "data"} & set(lots))
    banned = net.run("app", "revoke", "house", "cheat")[0]
    missed = sum(writes(net, lot, "cheat") for lot in lots)
finish(
    missed > 0 or seen < len(lots),
    f"`read --app` exits {read} with the bids of {seen} of {len(lots)} lots; the ban exits {banned}, and the key still bids in {missed}",
)
