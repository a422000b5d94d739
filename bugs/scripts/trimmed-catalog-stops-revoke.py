"""An app's catalog is trimmed below its first two listings. Does `app revoke` still bar a key from the catalog and from the lots that
it still lists (docs/cli.md, Apps)? The control does not trim."""

from rightskit import *

with Network() as net:
    net.new_key("bob")
    for lot in "old1", "old2", "new1", "new2":
        net.ok("ns", "create", lot, "--app", "shop")
    net.ok("app", "grant", "shop", "bob", "--role", "writer")
    net.ok("grant", "shop", "bob", "--role", "writer")
    floor = net.ok("app", "list", "shop")[2]["seq"]
    if not CONTROL:
        net.ok("ns", "trim", "shop", "--below", floor)
    print("still listed:", [line["name"] for line in net.ok("app", "list", "shop", "--from", floor)])
    print("app list:", said(net.run("app", "list", "shop")))
    for flags in [], [], ["--ungranted"]:
        result = net.run("app", "revoke", "shop", "bob", *flags)
        print("app revoke", *flags, "->", len(result[1]), "results,", said(result))
    print("app grant:", said(net.run("app", "grant", "shop", "owner", "--role", "reader")))
    print(
        "listing old2 again:",
        said(net.run("ns", "create", "old2", "--app", "shop")),
        [line["name"] for line in net.ok("app", "list", "shop", "--from", floor)],
    )
    open_to_bob = [name for name in ("shop", "new1", "new2") if net.run("write", name, "bid", "--key", "bob")[0] == 0]
done(bool(open_to_bob), f"after three runs of `app revoke`, bob still writes to: {open_to_bob or 'nothing'}")
