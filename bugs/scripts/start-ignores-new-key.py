"""A lost majority that restarts must save nothing while a peer holds the decree, though that peer has a new key.

The three members of a committee are killed, named lost and replaced. n7 replaces its key, and the other nodes go off.
The lost processes start again. With --control n7 keeps its key.
"""

import stresslib
from decreekit import *


def seldom_calls(node: Node) -> None:
    """An informed node calls the lost ones once in each review, which would hide the fault now and then."""
    (repair(balance=False, review_every="100s") if node.name == "n7" else STILL)(node)


with Network(3, THREE, seldom_calls) as net:
    lost, rest = list(net.nodes), [join(net, name) for name in ("n4", "n5", "n6")]
    informed = join(net, "n7", drained=True)
    ns = net.create("orders")
    save(net, "before", 3)
    time.sleep(6)
    files = nightly(net, lost)
    for node in lost:
        node.stop(signal.SIGKILL)
    must_recover(net, files + nightly(net, rest), "--lost", "n1,n2,n3", resume=["orders"])
    if not CONTROL:
        net.ok("node", "rotate-key", "--config", informed.config, "--key", "op-n7", "--timeout", "60s")
    time.sleep(12)
    cut_power(rest)
    for node in lost:
        node.start() or setup_failed(f"{node.name} did not start: {node.log()[-300:]}")
    # A client that has seen the decree would refuse their receipts.
    stranger = stresslib.Socket(lost[0].client)
    owner = stresslib.Key(bytes.fromhex((net.home / "home/keys/me.key").read_text().strip()))
    write = owner.write(bytes.fromhex(ns[:64]), stresslib.data(b"late"))
    is_saved = wait(lambda: stranger.submit(write, 15)[0] == "saved", 12)
finish(bool(is_saved), f"the lost nodes said `saved` of a write after their start: {bool(is_saved)}")
