"""Additions to operatorkit.py for backups of a history that a restore has undone."""

from operatorkit import *


def settle(net, why):
    is_busy = lambda seat: seat["gated"] or seat["catching_up"] or seat["learners"] or seat["outgoing"]
    is_whole = lambda: not any(is_busy(seat) for node in net.nodes for seat in node.status()["replicas"])
    wait(lambda: is_whole() and "and 0 lack" in net.text("status")[1], 60) or setup_failed("not healthy " + why)


def back_up(net, name, how=signal.SIGTERM):
    for node in net.nodes:
        node.stop(how)
    for node in net.nodes:
        shutil.copytree(node.folder / "data", node.folder / name)
        node.start()
    settle(net, "after a backup")


def put_back(nodes, name):
    for node in nodes:
        node.stop()
    for node in nodes:
        reboot_notes(node)
        shutil.rmtree(node.folder / "data")
        shutil.copytree(node.folder / name, node.folder / "data")
        node.start()


def confirm(net, nodes):
    for node in nodes:
        net.ok("node", "confirm-restore", "--config", node.config)


def undo_a_child(net, members, how=signal.SIGTERM):
    """Backs up on Monday, carves `orders` out onto `members`, and backs up on Tuesday after stopping the nodes `how`.
    Then restores all to Monday, and returns the four entries that it saves."""
    net.create("orders", "--public")
    settle(net, "at first")
    back_up(net, "monday")
    net.ok("ns", "move", "orders", "--to", members, "--config", configs(net), "--timeout", "60s")
    net.ok("write", "orders", "lost")
    back_up(net, "tuesday", how)
    put_back(net.nodes, "monday")
    confirm(net, net.nodes)
    settle(net, "after the restore")
    texts = [f"saved {i}" for i in range(4)]
    return {net.ok("write", "orders", text, "--node", net.nodes[0].url)[0]["seq"]: text for text in texts}


def read_at(net, node):
    """What a read of `orders` gives, or None if it waits."""
    code, entries, _ = net.run("read", "orders", "--node", node.url, "--timeout", "5s")
    return None if code else {entry["seq"]: entry["data"] for entry in entries if entry["kind"] == "data"}
