"""A leaked owner's key makes a thief an admin of the app. The house changes its key, and bans the old one with
`--grants fall`, which bans the thief by name. A moderator, who is an admin of the catalog and the app, bans it too.
The thief must bid in no open lot, earlier or later.

--control makes the thief an inviter in place of an admin.
"""

from catalogkit import *

with Network() as net:
    keys(net, "new", "thief", "moderator")
    net.create("first", "--app", "house", "--open")
    net.ok("app", "grant", "house", "thief", "--role", "inviter" if CONTROL else "admin")
    for ns in "house", "first":
        net.ok("ns", "rotate", ns, "new")
    net.ok("app", "revoke", "house", "me", "--grants", "fall", "--key", "new")
    net.ok("grant", "house", "moderator", "--role", "admin", "--key", "new")
    net.ok("app", "grant", "house", "moderator", "--role", "admin", "--key", "new")
    writes(net, "first", "thief") and finish(True, "the thief bids after its role fell")
    code, out, why = net.text("app", "revoke", "house", "thief", "--key", "moderator")
    later = net.create("later", "--app", "house", "--open", "--key", "new")
    robbed = [name for name, lot in (("first", "first"), ("later", later)) if writes(net, lot, "thief")]
finish(bool(robbed), f"`app revoke` exits {code} with {out + why!r}; the banned key bids in {robbed}")
