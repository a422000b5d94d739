"""A lot's first bid looks like a listing, and has a listing's ID. The house then runs its first `invite --app`. The guest
must be able to bid in that lot, as it can in the other one: a bidder has no say in who else may bid.

--control writes the same bid under another ID.
"""

from catalogkit import *

with Network() as net:
    keys(net, "cheat", "guest")
    lots = {name: net.create(name, "--app", "house") for name in ("vase", "clock")}
    net.ok("app", "grant", "house", "cheat")
    bid = json.dumps({"amount": 1, "ns": lots["vase"]})
    net.run("write", "vase", bid, "--id", "bid-1" if CONTROL else f"catalog/{lots['vase']}", "--key", "cheat")
    code, out, why = net.text("invite", "--app", "house", "guest")
    code and setup_failed(f"`invite --app` exits {code}: {why}")
    invitation = out.split()[-1]
    net.create("vase", "--app", "house")
    shut = [name for name in lots if not writes(net, name, "guest", "--invitation", invitation)]
finish(
    bool(shut),
    f"`invite --app` exits 0 with the note {why!r}; after a repeated creation, the guest cannot bid in {shut}",
)
