"""An app's guest must get into no catalog that holds listings.

A house lists a private catalog, in which a seller lists a lot. The seller may also bid and read in the house's app. The house then
invites a guest to its own lots. With --control another key has those roles in the app.
"""

from catalogkit import *

with Network() as net:
    keys(net, "seller", "bidder", "guest")
    market = net.create("market", "--app", "house")
    net.ok("grant", market, "seller", "--role", "writer,reader")
    net.create("vase", "--app", market, "--key", "seller")
    net.ok("app", "grant", "house", "bidder" if CONTROL else "seller", "--role", "writer,reader")
    code, out, why = net.text("invite", "--app", "house", "guest")
    code and setup_failed(f"`invite --app` exits {code}: {why}")
    fake = net.create("fake", "--key", "guest")
    listing = json.dumps({"ns": fake, "name": "fake"})
    answered(net, "write", market, listing, "--key", "guest", "--invitation", out.split()[-1])
    has_listed, has_read = fake in listed(net, market), reads(net, market, "guest")
finish(has_listed or has_read, f"the house's guest lists a lot in the catalog: {has_listed}; it reads it: {has_read}")
