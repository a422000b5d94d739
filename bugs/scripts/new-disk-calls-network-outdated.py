"""In an upgraded network, a node that has just got a new disk turns batches away as `network_outdated`, though the version was raised.

Promises: `network upgrade` turns the new features on (docs/operators.md), and `network_outdated` means that the stewards have yet to run it
(CHANGELOG.md). A failed disk is replaced with `--new-disk` while the other nodes go on serving (docs/storage.md).

Steps: a network of 0.5.0 is upgraded and raised, and a namespace takes batches. Writers send batches, with n1 as their first URL.
n1 gets a new disk, up to eight times. No writer may be told `network_outdated`. With --control n1 only restarts.

Cause: the gateway (crates/core/src/edge/mod.rs, with `versions::is_too_new`) judges by its own copy of the roster. On a new disk that is
empty, and so at the founding version, and the node takes clients before it has read the raise. It gives a verdict where it should wait.
"""

import fieldnet
from decreekit import *

NEW = fieldnet.BIN
use_binary(os.environ.get("KEELWAY_0_5_BIN") or setup_failed("set KEELWAY_0_5_BIN"))
told, is_over = [], False


def write(net: Network) -> tuple[int, list[dict], str]:
    return net.run("write", "orders", "--batch", "--node", net.nodes[0].url, stdin="a\nb\n")


def keep_writing(net: Network) -> None:
    while not is_over:
        told.extend(result for result in write(net)[1] if result.get("reason") == "network_outdated")


with Network(3) as net:
    net.create("orders")
    upgrade(net, NEW)
    net.ok("network", "upgrade", "--key", "steward")
    time.sleep(5)
    net.ok("ns", "set", "orders", "--batches")
    write(net)[0] and setup_failed("a batch is not saved after the raise")
    writers, node = [background(keep_writing, net) for _ in range(4)], net.nodes[0]
    for times in range(1, 9):
        if CONTROL:
            node.stop()
            node.start()
        else:
            new_disk(node)
        time.sleep(2)
        settle(net, "after the start")
        if told:
            break
    is_over = True
    for writer in writers:
        writer.join()
    finish(
        bool(told),
        f"in {times} starts, {len(told)} batches were told `network_outdated`: {told[0]['message'] if told else ''}",
    )
