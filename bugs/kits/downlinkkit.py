"""Additions to connectorskit.py: the kernel limits what each node sends to its clients."""

from connectorskit import *


def limit_downlinks(net: Network, mbit: int) -> None:
    """Each node gets a link of its own, with a queue of 100 kB. The links between nodes stay fast."""
    steps = ["ip link set lo mtu 1500 gso_max_size 8000", "tc qdisc add dev lo root handle 1: htb"]
    for number, node in enumerate(net.nodes, 1):
        steps += [
            f"tc class add dev lo parent 1: classid 1:{number} htb rate {mbit}mbit quantum 1514",
            f"tc qdisc add dev lo parent 1:{number} bfifo limit 100k",
            f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {node.client} 0xffff flowid 1:{number}",
        ]
    for step in steps:
        subprocess.run(step.split()).returncode and setup_failed(f"`{step}` failed")


def backlog(net: Network, count: int) -> int:
    """Lists this many lots of 1 MB in the app `house`, and returns how many entries they have."""
    return sum(1 + len(save(net, "b" * 10_000, 100, lot)) for lot in lots(net, *(f"lot-{n}" for n in range(count))))
