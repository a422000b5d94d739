"""A desk's `app grant` falls with the admin above it. The owner makes the desk an inviter again, and the desk runs the same
`app grant`. It exits 0: may the bidder write? The control grants anew with plain `grant`."""

from rightskit import *

with Network() as net:
    for name in "admin", "desk", "bidder":
        net.new_key(name)
    ns = net.create("lot", "--app", "shop")
    net.ok("grant", "shop", "desk", "--role", "reader")
    net.ok("grant", "lot", "admin", "--role", "admin")
    net.ok("grant", "lot", "desk", "--role", "inviter", "--key", "admin")
    net.ok("app", "grant", "shop", "bidder", "--key", "desk")
    net.ok("write", "lot", "1", "--key", "bidder")
    net.ok("revoke", "lot", "admin", "--grants", "fall")
    net.ok("grant", "lot", "desk", "--role", "inviter")
    again = net.run(*(("grant", "lot") if CONTROL else ("app", "grant", "shop")), "bidder", "--key", "desk")
    bid = net.run("write", "lot", "2", "--key", "bidder")
done(again[0] == 0 and bid[0] != 0, f"granting anew: {said(again)}; the bidder's next write: {said(bid)}")
