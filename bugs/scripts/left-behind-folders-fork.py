"""A network of three moves to new hosts as docs/operators.md says. Later the services on two old hosts start again.

Nothing is restored, and no note is copied: each host has its own notes folder. Default settings.
With --control only one old service starts again. With --unheard the moved nodes are stopped meanwhile.
"""

import sys

from operatorkit import *


def data(net, node):
    return {
        entry["seq"]: entry["data"]
        for entry in net.run("read", "orders", "--node", node.url)[1]
        if entry["kind"] == "data"
    }


with Network() as net:
    net.create("orders")
    olds, news = net.nodes, [Node(net, f"{node.name}-new") for node in net.nodes]
    for old, new in zip(olds, news):
        old.stop()
        net.ok("node", "depart", "--config", old.folder / "node.toml")
        shutil.copytree(old.folder, new.folder)
        net.ok(
            "node",
            "init",
            "--notes",
            new.notes,
            "--peers-listen",
            f"127.0.0.1:{new.peer}",
            "--peers-advertise",
            f"127.0.0.1:{new.peer}",
            "--clients-listen",
            f"127.0.0.1:{new.client}",
            "--clients-advertise",
            new.url,
            "--admin-listen",
            f"127.0.0.1:{new.admin}",
            "--network",
            net.id,
            "--join",
            ",".join(one.url for one in news),
            cwd=new.folder,
        )
    for new in news:
        new.start("--arrive") or setup_failed(new.log()[-300:])
    for old, new in zip(olds, news):
        net.ok(
            "node", "add", new.folder / "card.toml", "--key", f"op-{old.name}", "--node", new.url, "--timeout", "30s"
        )
    real = net.ok("write", "orders", "the real entry", "--node", news[0].url, "--receipt", "real.receipt")[0]["seq"]

    for new in news if "--unheard" in sys.argv else []:
        new.stop()
    began = time.monotonic()
    for old in olds[: 1 if CONTROL else 2]:
        old.start() or print(old.name, "did not start:", old.log()[-200:])
    time.sleep(max(0, began + 40 - time.monotonic()))
    print("after 40 s these run:", [node.name for node in olds + news if node.alive()])
    # The profile still names the old hosts.
    code, lines, _ = net.run("write", "orders", "a later entry", "--receipt", "later.receipt")
    later = lines[0]["seq"] if code == 0 else None
    print("the receipts verify with", [net.text("verify", name)[0] for name in ("real.receipt", "later.receipt")])
    for node in (olds[0], news[0]):
        print(
            node.name,
            "serves",
            data(net, node),
            "and status through it exits",
            net.text("status", "--node", node.url)[0],
        )
finish(later == real, f"the real entry is saved at {real}, and a later one at {later}")
