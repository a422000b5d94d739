"""A moderator, which is an admin of the catalog, applies the house's list of banned keys. The list holds a former admin
of the app, whom the owner has banned already, and a new cheat. The cheat must be kept out of the next lot, since all that
is left to do is within the moderator's rights.

--control has the first key be a former writer.
"""

from catalogkit import *

with Network() as net:
    keys(net, "moderator", "former", "cheat")
    net.create("house")
    net.ok("grant", "house", "moderator", "--role", "admin")
    net.ok("app", "grant", "house", "moderator", "--role", "admin")
    net.ok("app", "grant", "house", "former", "--role", "writer" if CONTROL else "admin")
    net.ok("app", "grant", "house", "cheat")
    net.create("vase", "--app", "house")
    net.ok("app", "revoke", "house", "former")
    told = [net.text("app", "revoke", "house", "former", "cheat", "--key", "moderator") for _ in range(3)]
    bids = writes(net, net.create("clock", "--app", "house"), "cheat")
finish(bids, f"the third try of the ban gives {told[-1]}; the cheat bids in the next lot: {bids}")
