"""An app's grant that succeeds must give its key the role, and must revoke nobody.

A partner leaves the owners of a catalog, and the house grants it `reader` in the app. With --control the partner never was an owner.
In a second app a hot key hands a lot to a cold key, which makes it an admin there. It then hands over the catalog, and the cold key
grants a role to a third key. With --control the catalog is handed over first.
"""

from catalogkit import *

with Network() as net:
    keys(net, "partner", "cold", "bob")
    net.create("house")
    CONTROL or net.ok("ns", "rotate", "house", "me", "partner", "--threshold", "1")
    lot = net.create("lot", "--app", "house")
    CONTROL or net.ok("ns", "rotate", "house", "me")
    net.ok("app", "grant", "house", "partner", "--role", "reader")
    has_read = reads(net, lot, "partner")

    net.create("shop")
    stall = net.create("stall", "--app", "shop")
    CONTROL and net.ok("ns", "rotate", "shop", "cold")
    net.ok("ns", "rotate", stall, "cold")
    net.ok("grant", stall, "me", "--role", "admin", "--key", "cold")
    CONTROL or net.ok("ns", "rotate", "shop", "cold")
    writes(net, stall, "me") or setup_failed("the hot key is no admin")
    net.ok("app", "grant", "shop", "bob", "--role", "writer", "--key", "cold")
    has_written = writes(net, stall, "me")
finish(
    not (has_read and has_written),
    f"both grants exit 0; the granted partner reads: {has_read}; the hot key still writes: {has_written}",
)
