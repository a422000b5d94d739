"""A house lists a private catalog, `market`, in which a seller has listed a lot. The house then invites a guest to its own
lots. The guest must not read that catalog or list a namespace in it: an app's guests get into no catalog.

With --late the owner has listed a lot there too, after 300 other entries. With --control the owner lists one first.
"""

from catalogkit import *

with Network() as net:
    keys(net, "seller", "guest")
    market = net.create("market", "--app", "house")
    net.ok("grant", market, "seller", "--role", "writer")
    net.ok("grant", market, "seller", "--role", "reader")
    CONTROL and net.create("clock", "--app", market)
    net.create("vase", "--app", market, "--key", "seller")
    if "--late" in sys.argv:
        save(net, "a seller's notice", 300, market)
        net.create("clock", "--app", market)
    code, out, why = net.text("invite", "--app", "house", "guest")
    code and setup_failed(f"`invite --app` exits {code}: {why}")
    fake = net.create("fake", "--key", "guest")
    listing = json.dumps({"ns": fake, "name": "fake"})
    answered(net, "write", market, listing, "--key", "guest", "--invitation", out.split()[-1])
    has_listed, has_read = fake in listed(net, market), reads(net, market, "guest")
finish(has_listed or has_read, f"the house's guest lists a lot in the catalog: {has_listed}; it reads it: {has_read}")
