"""An app's ban that succeeds must hold in the lots of a catalog that the app lists.

With --control the inner app is synced after the ban.

Cause: a sweep gives its bans to a listed catalog, and does not go on into that one's own list.
"""

from catalogkit import *

with Network() as net:
    keys(net, "cheat")
    spring = net.create("spring", "--app", "house")
    net.create("vase", "--app", spring)
    net.ok("app", "grant", spring, "cheat")
    code = net.text("app", "revoke", "house", "cheat")[0]
    CONTROL and net.ok("app", "sync", spring)
    is_saved = writes(net, "vase", "cheat")
finish(code == 0 and is_saved, f"the ban exits {code}, and the banned key's bid in the inner lot is saved: {is_saved}")
