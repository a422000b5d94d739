"""A lone reader of an app with more namespaces than it can follow must get each new entry once, also across its nodes' crashes.

It starts at the end of 70,000 namespaces. 1,000 of them get three entries each, and after each round another node is killed
and started again. With --control no node is killed. It takes a few minutes and 2 GB of memory.
"""

import collections

import keelway
from operatorkit import *

with Network(3, ("--no-tickets", "--members", "3")) as net:
    names = "".join(f"order/{n}\n" for n in range(70_000))
    orders = [line["ns"] for line in net.ok("ns", "create", "-", "--app", "shop", stdin=names, limit=300)]
    sink, cursor = net.home / "sink", net.home / "cursor"
    reading = ("pipe", "--app", "shop", "--cursor", cursor, "--from", "next", "--exec", f"cat >> {sink}")
    net.ok(*reading, limit=300)
    sink.touch()
    net.spawn(*reading, "--follow")
    time.sleep(20)
    key = keelway.Key.load(net.home / "home/keys/me.key")
    with keelway.connect([node.url for node in net.nodes], net.id, key=key, timeout=60) as client:
        for node in net.nodes:
            for ns in orders[::70]:
                client.write(ns, node.name)
            CONTROL or (node.stop(signal.SIGKILL), time.sleep(2), node.start())

    def delivered():
        entries = [json.loads(line) for line in open(sink) if line.endswith("\n")]
        return collections.Counter((entry["ns"], entry["seq"]) for entry in entries)

    wait(lambda: time.sleep(1) or len(delivered()) >= 3000, 120)
    got = delivered()
finish(len(got) != 3000 or got.total() != 3000, f"{len(got)} of 3000 entries came, in {got.total()} deliveries")
