"""A saved write must never be called expired or land again, once its entry is trimmed and its automatic ID forgotten.

The nodes start again three hours later. The old writes are then sent again: at once, under a leader that has copied the log
to a new disk, and after a recovery from backups. Named writes and kept ones must get their numbers. With --control no time passes.
"""

import stresslib
from decreekit import *

LATER = {
    "LD_PRELOAD": os.environ.get("FAKETIME_LIB") or setup_failed("install libfaketime"),
    "FAKETIME": "+0" if CONTROL else "+3h",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_DISABLE_SHM": "1",
    "NO_FAKE_STAT": "1",
}


def send(node, write, limit):
    link = stresslib.Socket(node.client)
    try:
        return link.submit(write, limit)[:2]
    finally:
        link.close()


def demand_fates(net, when):
    told = [send(node, trimmed, 2) for node in net.nodes]
    if any(one not in (("unknown", 0), first) for one in told):
        finish(True, f"{when}, a write that was {first} is told {told}")
    told_kept = [send(node, kept, 20) for node in net.nodes]
    if any(one != last_saved for one in told_kept):
        finish(True, f"{when}, a kept write that was {last_saved} is told {told_kept}")
    again = net.ok("write", "orders", "named", "--id", "order-1", "--timeout", "30s")[0]["seq"]
    again == named or finish(True, f"{when}, the named write at {named} is told {again}")
    save(net, when, 3)
    print(f"{when}: the trimmed write is told {told}", flush=True)
    return told


with Network(3, THREE, STILL) as net:
    ns, key = bytes.fromhex(net.create("orders", "--open")), stresslib.Key()
    trimmed, kept = (key.write(ns, stresslib.data(text)) for text in (b"trimmed", b"kept"))
    first = send(net.nodes[0], trimmed, 20)
    named = net.ok("write", "orders", "named", "--id", "order-1")[0]["seq"]
    save(net, "filler", 3000)
    last_saved = send(net.nodes[0], kept, 20)
    net.ok("ns", "trim", "orders", "--below", last_saved[1])
    time.sleep(10)
    cut_power(net.nodes)
    net.env |= LATER
    power_on(net.nodes)
    save(net, "later", 3)
    is_forgotten = lambda: send(net.nodes[0], trimmed, 2) != first
    CONTROL or wait(is_forgotten, 60) or setup_failed("the ID is not forgotten")
    time.sleep(15)
    demand_fates(net, "three hours later")

    cut_power(net.nodes[:1])
    power_on(net.nodes[:1], on_new_disks=net.nodes[:1])
    settle(net, "with a new disk")
    lead(net, net.nodes[0])
    demand_fates(net, "under a leader with a new disk")

    files = nightly(net, net.nodes)
    cut_power(net.nodes)
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files, resume=["orders"])
    told = demand_fates(net, "after a recovery")
    net.ok("export", "orders", "--out", "orders.export")
    code = net.text("verify", "orders.export")[0]
finish(code != 0, f"the trimmed write is last told {told}, and `verify` exits {code}")
