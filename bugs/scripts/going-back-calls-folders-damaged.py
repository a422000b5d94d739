"""0.5.0 must refuse a folder that it cannot read, or the changelog must say that no node can go back.

A network of 0.5.0 that has been through a recovery is upgraded, and an owner trims `orders`. The operators then put
0.5.0 back on every node. No node may start and later call its sound folder damaged. With --control nobody trims.
"""

from decreekit import *

NEW, OLD = fieldnet.BIN, os.environ.get("KEELWAY_0_5_BIN") or setup_failed("set KEELWAY_0_5_BIN")
news = (Path(__file__).resolve().parents[2] / "CHANGELOG.md").read_text().partition("\n## 0.5.0")[0]
if "go back" in news:
    finish(False, "the changelog says that no node can go back")

use_binary(OLD)
with Network(3, THREE, STILL) as net:
    net.create("orders"), net.create("other")
    save(net, "old", 5)
    files = nightly(net, net.nodes)
    cut_power(net.nodes)
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files, resume=["orders", "other"])
    upgrade(net, NEW)
    CONTROL or net.ok("ns", "trim", "orders", "--below", 3)
    time.sleep(2)

    for node in net.nodes:
        node.stop()
    use_binary(OLD)
    started = [node for node in net.nodes if node.start()]
    codes = [net.text("write", name, "bid")[0] for name in ("other", "orders", "other")]
    print("writes to other, orders and other exit", codes)
    damaged = [node for node in net.nodes if "is damaged" in node.log()]
    for node in damaged:
        print(f"{node.name}:", last(node.log()))
finish(bool(damaged), f"{len(started)} nodes start on 0.5.0, and {len(damaged)} stop and call their folders damaged")
