"""A key that may only write to a catalog must not gain rights in the owner's namespaces outside that app.

It lists the ID of the owner's private vault. The owner then gives it a role in the app. With --control it lists nothing.
"""

from restorekit import *

with Network() as net:
    net.key("seller")
    vault = net.create("vault")
    net.ok("write", vault, "the reserve price")
    net.create("lot-1", "--app", "house")
    net.ok("grant", "house", "seller")
    if not CONTROL:
        net.ok("write", "house", json.dumps({"ns": vault, "name": "lot-2"}), "--key", "seller")
    net.text("app", "grant", "house", "seller", "--role", "reader,writer")
    reads = "reserve" in net.text("read", vault, "--key", "seller")[1]
    writes = net.text("write", vault, "mine", "--key", "seller")[0] == 0
finish(
    reads or writes, f"in a vault that its owner never put into the app, the seller reads: {reads}, writes: {writes}"
)
