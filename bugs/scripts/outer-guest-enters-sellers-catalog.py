"""A house lists a private catalog, `market`, and invites a guest to its own lots. The guest must not read that catalog or list
a namespace in it: an app's guests get into no catalog, also once its owner has listed another lot there.

With --control the catalog holds a role before the invitation, so no guest enters at all.
"""

from catalogkit import *

with Network() as net:
    keys(net, "bidder", "guest", "late")
    market = net.create("market", "--app", "house")
    net.create("vase", "--app", market)
    CONTROL and net.ok("app", "grant", market, "bidder")
    code, out, why = net.text("invite", "--app", "house", "guest")
    code and setup_failed(f"`invite --app` exits {code}: {why}")
    late = net.ok("invite", "--app", "house", "late")[0]["invitation"]
    fake = net.create("fake", "--key", "guest")
    listing = json.dumps({"ns": fake, "name": "fake"})
    answered(net, "write", market, listing, "--key", "guest", "--invitation", out.split()[-1])
    has_listed, has_read = fake in listed(net, market), reads(net, market, "guest")
    net.create("clock", "--app", market)
    has_entered = writes(net, market, "late", "--invitation", late)
finish(
    has_listed or has_read or has_entered,
    f"the house's guest lists a lot in the catalog: {has_listed}; it reads it: {has_read}; "
    f"a later one enters it: {has_entered}",
)
