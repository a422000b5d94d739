"""A majority of copies must never serve, even if they are from before an upgrade and `--arrive` is still given.

Three folders of 0.4.0 are moved during the upgrade, and a write is saved. Then copies from before the upgrade are put back,
and started with the same flags. With --control they are started without `--arrive`.
"""

from restorekit import *

NEW = fieldnet.BIN
use_binary(os.environ.get("KEELWAY_0_4_BIN") or setup_failed("set KEELWAY_0_4_BIN"))
REFUSALS = {"departed": "has arrived here before", "old": "nothing shows that it is a whole copy"}

with Network(3, ("--no-tickets", "--members", "3")) as net:
    net.create("orders")
    save(net, "early", 5)
    settle(net, "before the upgrade")
    for node in net.nodes:
        node.stop()
        shutil.copytree(node.folder / "data", node.folder / "old")
    use_binary(NEW)
    for node in net.nodes:
        net.ok("node", "depart", "--config", node.config)
        (node.folder / "data").rename(node.folder / "departed")

    def start_copies(source: str, *flags: str) -> None:
        for node in net.nodes:
            shutil.copytree(node.folder / source, node.folder / "data")
            if not node.start(*flags) and REFUSALS[source] not in node.log():
                setup_failed(f"{node.name} did not start: {node.log()[-300:]}")

    start_copies("departed", "--arrive")
    first = net.ok("write", "orders", "first", "--timeout", "30s")[0]["seq"]
    later = {}
    for source in ["old"] if CONTROL else ["departed", "old"]:
        cut_power(net.nodes)
        for node in net.nodes:
            shutil.rmtree(node.folder / "data")
        start_copies(source, *["--arrive"] * (not CONTROL))
        code, results, _ = net.run("write", "orders", "second", "--timeout", "15s")
        later[source] = None if code else results[0]["seq"]
finish(first in later.values(), f"one write was saved at {first}, and those on old copies at {later}")
