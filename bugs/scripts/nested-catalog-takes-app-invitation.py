"""The app `house` lists `spring`, which is the catalog of a sale. A guest's invitation to `house` must count in its lots,
and never in a catalog.

--control first gives somebody a role in the app `spring`.
"""

from catalogkit import *

with Network() as net:
    keys(net, "guest", "bob")
    net.create("lot", "--app", "house")
    net.create("vase", "--app", "spring")
    net.run("ns", "create", "spring", "--app", "house")
    CONTROL and net.ok("app", "grant", "spring", "bob")
    invitation = net.ok("invite", "--app", "house", "guest")[0]["invitation"]
    writes(net, "lot", "guest", "--invitation", invitation) or finish(True, "the invitation does not count in a lot")
    fake = net.create("fake", "--key", "guest")
    listing = json.dumps({"ns": fake, "name": "fake"})
    is_saved = answered(net, "write", "spring", listing, "--key", "guest", "--invitation", invitation)
    is_listed = fake in listed(net, "spring")
finish(
    is_saved,
    f"the guest's write to the catalog is saved: {is_saved}; the sale lists the guest's namespace: {is_listed}",
)
