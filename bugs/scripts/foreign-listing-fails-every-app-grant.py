"""An app's grant must skip a namespace that none of its owners or admins listed.

The house lists a partner's public feed, so that its readers get that too. With --seller, a seller lists a stranger's
private namespace. With --control, the seller lists the public feed.
"""

from catalogkit import *

IS_PRIVATE = "--seller" in sys.argv
with Network() as net:
    keys(net, "partner", "seller", "bob")
    net.create("lot", "--app", "house")
    net.ok("grant", "house", "seller", "--role", "writer,reader")
    feed = net.create("feed", "--key", "partner", *["--public"] * (not IS_PRIVATE))
    listing = json.dumps({"ns": feed, "name": "feed"})
    net.ok("write", "house", listing, "--key", "seller" if CONTROL or IS_PRIVATE else "me")
    runs = [net.text("app", "grant", "house", "bob") for _ in range(3)]
codes = [code for code, _, _ in runs]
finish(any(codes), f"the grants exit {codes}: {runs[-1][2].splitlines()[-1:]}")
