"""Many withdrawals of tickets put every node's copy of the roster far behind, and so hold up an operator's removal.

Promise: `operator remove` retires all of an operator's nodes (docs/operators.md), and the allowance of docs/limits.md is meant to
bound what operators can do to the roster.

Steps: twelve operators each withdraw 19,000 tickets, which is within one burst of the allowance. One operator's allowance covers
them all in five weeks, or in twelve restarts of the roster's leader. The stewards then remove an operator. It passes if every node
has read the removal within 30 s. With --control the entries are as many and as large, and are of no known kind.

Cause: a node folds a few entries at a time on its core's thread, and each step copies the whole roster with `Arc::make_mut`
(`fold_entry` in crates/core/src/control/roster/mod.rs). That holds every withdrawal twice, so the work grows with the square of
their number."""

from decreekit import *

KIND = 200 if CONTROL else 9
keelway = python_sdk()


def behind(seq: int) -> int:
    return seq - min(node.status()["roster_size"] for node in net.nodes)


with Network(3, THREE, STILL) as net:
    operators = [f"op{number}" for number in range(12)]
    admissions = [net.ok("operator", "admit", net.key(name), "--key", "steward")[0]["seq"] for name in operators]
    wait(lambda: behind(admissions[-1]) <= 0, 30) or setup_failed("the nodes have not read the admissions")
    for name in operators:
        key = keelway.Key.load(net.home / f"home/keys/{name}.key")
        with (
            keelway.connect([node.url for node in net.nodes], net.id, key=key) as client,
            client.writer(net.id) as writer,
        ):
            for _ in range(19_000):
                writer.write(bytes([KIND, 0]) + os.urandom(32) + bytes(8))
    removal = net.ok("operator", "remove", "op0", "--key", "steward", "--timeout", "60s")[0]["seq"]
    wait(lambda: behind(removal) <= 0, 30)
    finish(
        behind(removal) > 0,
        f"up to 30 s after the removal at {removal}, the slowest node is {behind(removal)} entries behind",
    )
