"""After a recovery the house resumes its catalog, and creates a lot, which is listed and stays frozen. It lets the lot go on with
`ns resume house --app`, as docs/recovery.md says, and opens it. A key that the app banned before all this must not bid there.

--control resumes the whole app before it creates the lot.
"""

from catalogkit import *

with Network(3, ("--no-tickets", "--members", "3")) as net:
    keys(net, "cheat", "bob")
    net.create("house")
    net.ok("app", "revoke", "house", "cheat", "--ungranted")
    copy_folders(net, "nightly")
    restore(net, "nightly", "house")
    CONTROL and net.ok("ns", "resume", "house", "--app")
    created, told, why = net.run("ns", "create", "lot", "--app", "house")
    print("the creation:", created, told, why)
    resumed = net.run("ns", "resume", "house", "--app")[0]
    if not listed(net, "house") or resumed or net.run("ns", "set", "lot", "--open")[0]:
        net.create("lot", "--app", "house", "--open")
    writes(net, "lot", "bob") or finish(True, "the lot takes no bids")
    has_bid = writes(net, "lot", "cheat")
finish(
    has_bid,
    f"the creation exits {created}, and `ns resume --app` {resumed}; the banned key bids in the listed lot: {has_bid}",
)
