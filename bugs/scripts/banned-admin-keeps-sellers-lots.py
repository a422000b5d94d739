"""An app's owner must be able to ban the app's admin from every listed lot.

The house makes `desk` an admin of its app, and creates a lot for a seller. The house bans `desk` three times.
`desk` then bids in that lot and lets a new key in. With --control `desk` was only an inviter.
"""

from catalogkit import *

with Network() as net:
    keys(net, "seller", "desk", "shill")
    net.create("house")
    net.ok("app", "grant", "house", "desk", "--role", "inviter" if CONTROL else "admin")
    lot = sellers_lot(net)
    codes = [net.run("app", "revoke", "house", "desk", "--grants", "fall")[0] for _ in range(3)]
    has_bid = writes(net, lot, "desk")
    has_let_in = answered(net, "grant", lot, "shill", "--key", "desk") and writes(net, lot, "shill")
finish(has_bid or has_let_in, f"the bans exit {codes}; desk bids: {has_bid}; a key that it grants bids: {has_let_in}")
