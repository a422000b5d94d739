"""A node moves to another host as docs/operators.md says. Then the old host reboots, and its service starts again. Default settings.

With --first the old service starts before the new one. With --control the old folder is a copy made after the move, which has the new address.
"""

from operatorkit import *

with Network() as net:
    n1, n2, old = net.nodes
    net.create("orders")
    old.stop()
    new = Node(net, "n3-new")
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
        cwd=new.folder,
    )
    net.ok("node", "add", new.folder / "card.toml", "--key", "op-n3", "--timeout", "30s")
    reboot_notes(old)
    if "--first" in sys.argv:
        old.start()
        time.sleep(3)
        starts = []
        for _ in range(3):
            new.start()
            time.sleep(15)
            starts.append(new.alive())
        finish(
            old.alive(),
            f"the old one runs: {old.alive()}; the one at the roster's address ran after each start: {starts}; {complaints(new)[-1:]}",
        )
    new.start() or setup_failed(new.log()[-300:])
    wait(
        lambda: get(new.url + "/readyz")[0] == 200 and seats(new)["roster_size"] == seats(n1)["roster_size"], 30
    ) or setup_failed("the moved node is not ready")
    net.ok("write", "orders", "--lines", stdin="bid\n" * 100)
    if CONTROL:
        new.stop()
        shutil.rmtree(old.folder / "data")
        shutil.copytree(new.folder / "data", old.folder / "data")
        new.start()
    old.start()
    wait(lambda: not old.alive(), 75)
    print(
        "rosters:",
        {node.name: node.alive() and seats(node)["roster_size"] for node in (n1, new, old)},
        "links lost by the real node:",
        new.log().count("link lost"),
        "warnings:",
        complaints(old) + complaints(new),
    )
    asked = [net.text("node", "ok-to-stop", "n2", "--node", n1.url)[0] for _ in range(3)]
    n2.stop()
    writes = [net.run("write", "orders", "late", "--node", n1.url, "--timeout", "5s")[0] for _ in range(6)]
    finish(
        old.alive(),
        f"the duplicate runs after 75 s: {old.alive()}; `ok-to-stop n2` exits {asked}, and without n2 writes exit {writes}",
    )
