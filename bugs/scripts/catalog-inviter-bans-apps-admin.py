"""A clerk is an inviter of the catalog, so that it can let sellers list lots. It has no right in any lot. It grants the app's
admin a role in the catalog, and revokes it there with `--grants fall`.

The admin and its bidder must keep their rights in the lots. --control has the clerk do that to its own guest.
"""

from catalogkit import *

with Network() as net:
    keys(net, "clerk", "boss", "bob", "guest", "desk", "cheat")
    net.create("lot", "--app", "house")
    net.ok("app", "grant", "house", "boss", "--role", "admin")
    net.ok("app", "grant", "house", "cheat")
    net.ok("app", "revoke", "house", "cheat")
    net.ok("grant", "lot", "bob", "--key", "boss")
    net.ok("grant", "house", "clerk", "--role", "inviter")
    victim = "guest" if CONTROL else "boss"
    net.run("grant", "house", victim, "--key", "clerk")
    code = net.run("revoke", "house", victim, "--grants", "fall", "--key", "clerk")[0]
    net.ok("app", "grant", "house", "desk", "--role", "inviter")
    net.create("later", "--app", "house", "--open")
    writes(net, "later", "cheat") and finish(True, "the owner's ban misses a later lot")
    barred = [
        (key, lot) for key, lot in (("boss", "lot"), ("bob", "lot"), ("boss", "later")) if not writes(net, lot, key)
    ]
finish(bool(barred), f"the inviter's revocation in the catalog exits {code}; these can no longer write: {barred}")
