"""A leaked owner's key makes a thief an inviter of the app. The house changes its key and creates a second lot, and the
thief admits a friend to both. The house bans the thief with `--grants stand`, and then, once it knows of the leak, the old
key with `--grants fall`. Grants fall transitively, whether or not their receiver is revoked, so the friend must bid nowhere.

--control leaves out the first ban.
"""

from catalogkit import *

with Network() as net:
    keys(net, "new", "thief", "friend")
    net.create("first", "--app", "house")
    net.ok("app", "grant", "house", "thief", "--role", "inviter")
    for ns in "house", "first":
        net.ok("ns", "rotate", ns, "new")
    net.create("second", "--app", "house", "--key", "new")
    for lot in "first", "second":
        net.ok("grant", lot, "friend", "--key", "thief")
    CONTROL or net.ok("app", "revoke", "house", "thief", "--grants", "stand", "--key", "new")
    code = net.run("app", "revoke", "house", "me", "--grants", "fall", "--key", "new")[0]
    robbed = [lot for lot in ("first", "second") if writes(net, lot, "friend")]
finish(bool(robbed), f"`app revoke --grants fall` exits {code}; the thief's friend still bids in {robbed}")
