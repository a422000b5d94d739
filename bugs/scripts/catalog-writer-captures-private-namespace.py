"""A seller who may write the catalog lists the house's private `payroll`, whose ID follows from the house's public key.
The house's next `app grant --role reader` must not let the seller read it.

--control lists nothing.
"""

from catalogkit import *

with Network() as net:
    net.key("seller")
    payroll = net.create("payroll")
    net.ok("write", "payroll", "a secret")
    net.create("lot", "--app", "house")
    net.ok("grant", "house", "seller", "--role", "writer,reader")
    net.ok("app", "grant", "house", "me", "--role", "admin")
    if not CONTROL:
        net.run("write", "house", json.dumps({"ns": payroll, "name": "lot-7"}), "--key", "seller")
    code = net.run("app", "grant", "house", "seller", "--role", "reader")[0]
    reads(net, "lot", "seller") or finish(True, "the app's reader cannot read the app's own lot")
    seen = [entry["data"] for entry in net.run("read", payroll, "--key", "seller")[1] if entry["kind"] == "data"]
finish(
    bool(seen), f"`app grant` exits {code}; of a namespace that its owner never put in the app, the seller reads {seen}"
)
