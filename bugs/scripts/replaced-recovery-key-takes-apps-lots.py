"""A recovery key that an app's owner has replaced must not take its lots, unless the call that would replace it fails.

The promise: "the catalog's policy holds the app's roles and bans", and lots take their recovery keys from it (docs/rooms.md). The
command line warns of the gap, so this uses Python, which returns a plain `Saved`.

The steps: an app has a private lot. Its owner replaces the catalog's leaked recovery key with `client.set`. The leaked key then runs
`ns recover` on the lot, and reads it. It passes if that fails, or if the call raised. With --control the owner runs
`app.sync()` after the change.

The cause: each lot holds a copy of the commitment, which only `sweep` in crates/client/src/app/sweep.rs renews. Only the command
line's `ns set` looks whether the namespace is a catalog.
"""

from catalogkit import *

keelway = python_sdk()

with Network() as net:
    keys(net, "leaked", "fresh")
    spare = net.create("spare", "--recovery", "fresh")  # Python takes a commitment, which this one shows.
    house = net.create("house", "--recovery", "leaked")
    lot = net.create("lot", "--app", "house")
    net.ok("write", lot, "the reserve price")
    with keelway.connect([net.nodes[0].url], net.id, key=own_key(net)) as client:
        fresh = client.policy(spare).settings["recovery"]
        try:
            told = client.set(house, recovery=fresh)
        except keelway.KeelwayError as error:
            finish(False, f"the call raises {error}")
        CONTROL and client.app(house).sync()
    takes = {
        name: answered(net, "ns", "recover", ns, "leaked", "--key", "leaked")
        for name, ns in (("catalog", house), ("lot", lot))
    }
    read, owner_writes = reads(net, lot, "leaked"), writes(net, lot, "me")
    resynced = net.text("app", "sync", "house")[0]
    regained = answered(net, "ns", "recover", lot, "me", "--key", "fresh") if takes["lot"] else None
finish(
    takes["lot"],
    f"`set` gives {type(told).__name__}; the replaced key takes {takes}, and reads the lot: {read}; the owner can "
    f"write: {owner_writes}; a later `app sync` exits {resynced}, and the new key wins the lot back: {regained}",
)
