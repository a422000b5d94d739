"""A bidder must have no say in whether an app's guests may bid.

A public lot grants a key `writer`, and that key names the lot as the app of a creation. The house then runs its first
`invite --app`. With --control the key only bids.
"""

from catalogkit import *

with Network() as net:
    keys(net, "cheat", "guest")
    lot = net.create("vase", "--app", "house", "--public")
    net.ok("grant", lot, "cheat", "--role", "writer")
    writes(net, lot, "cheat") or setup_failed("the key cannot bid")
    CONTROL or net.run("ns", "create", "decoy", "--app", lot, "--key", "cheat")
    code, out, why = net.text("invite", "--app", "house", "guest")
    code and setup_failed(f"`invite --app` exits {code}: {why}")
    net.create("vase", "--app", "house", "--public")
    has_bid = writes(net, lot, "guest", "--invitation", out.split()[-1])
finish(not has_bid, f"`invite --app` exits 0 with the note {why!r}; the guest can bid: {has_bid}")
