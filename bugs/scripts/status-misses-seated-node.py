"""`status` must exit 4 only if a committee cannot save a write.

Every node is lost, and a new one takes over by `recover plan --seat`. It saves a write, and `status` is then asked
through it. With --control the node is first added to the roster.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    net.create("orders")
    files = nightly(net, net.nodes[:1])
    cut_power(net.nodes)
    net.nodes = [heir := Node(net, "n4")]
    operator = net.key("op-n4")
    heir.init("--network-file", net.home / "home/networks" / net.id)
    heir.start() or setup_failed("the new node does not start")
    must_recover(net, files, "--lost-silent", "--seat", heir.url)
    net.ok("profile", "add", "main", "--node", heir.url)
    net.ok("ns", "resume", "orders")
    if CONTROL:
        net.ok("operator", "admit", operator, "--key", "steward")
        net.ok("node", "add", heir.folder / "card.toml", "--key", "op-n4")
    time.sleep(3)
    net.ok("write", "orders", "new")
    code, *said = net.text("status")
finish(code == 4, f"a write is saved, and `status` exits {code}: {' '.join(' '.join(said).split())[:400]}")
