"""A lost majority that restarts must save nothing while its `join` node holds the decree, though it never knew that node.

The three members of a committee are killed, named lost and replaced. n7 joins, and the other nodes go off. The lost
processes start again with `join` naming n7. With --control n7 joins before they are killed.
"""

import stresslib
from decreekit import *

with Network(3, THREE, STILL) as net:
    lost, rest = list(net.nodes), [join(net, name) for name in ("n4", "n5", "n6")]
    early = [join(net, "n7", drained=True)] if CONTROL else []
    ns = net.create("orders")
    save(net, "before", 3)
    time.sleep(6)
    files = nightly(net, lost)
    for node in lost:
        node.stop(signal.SIGKILL)
    must_recover(net, files + nightly(net, rest), "--lost", "n1,n2,n3", resume=["orders"])
    (informed,) = early or [join(net, "n7", drained=True)]
    size = rest[0].status()["roster_size"]
    wait(lambda: informed.status()["roster_size"] >= size, 30) or setup_failed("n7 has not read the roster")
    cut_power(rest)
    for node in lost:
        settings = [line for line in node.config.read_text().split("\n") if not line.startswith("join =")]
        node.config.write_text("\n".join([f"join = {json.dumps([informed.url])}", *settings]))
        node.start() or setup_failed(f"{node.name} did not start: {node.log()[-300:]}")
    # A client that has seen the decree would refuse their receipts.
    stranger = stresslib.Socket(lost[0].client)
    owner = stresslib.Key(bytes.fromhex((net.home / "home/keys/me.key").read_text().strip()))
    write = owner.write(bytes.fromhex(ns[:64]), stresslib.data(b"late"))
    is_saved = wait(lambda: stranger.submit(write, 15)[0] == "saved", 12)
finish(bool(is_saved), f"the lost nodes said `saved` of a write after their start: {bool(is_saved)}")
