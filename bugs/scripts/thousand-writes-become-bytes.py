"""`--per-key 10k/day` must mean 10,000 writes a day, or be refused. It must not silently mean 10,000 bytes.

Fifty writes of 1,000 bytes follow. With --control the limit is typed as 10000/day.
"""

from nightkit import *


def saves(net: Network, name: str) -> int:
    results = net.run("write", name, "--lines", "--timeout", "30s", stdin=("b" * 1000 + "\n") * 50)[1]
    return sum(result["outcome"] == "saved" for result in results)


with Network(3) as net:
    net.create("sized", "--per-key", "10KB/day")
    0 < saves(net, "sized") < 50 or finish(True, "a limit of 10KB/day does not hold")
    net.create("orders")
    code, said, _ = net.text("ns", "set", "orders", "--per-key", "10000/day" if CONTROL else "10k/day")
    count = saves(net, "orders")
    if count == 50 and code == 0:
        flood = net.run("write", "orders", "--lines", "--timeout", "30s", stdin="b\n" * 10_100)[1]
        more = sum(result["outcome"] == "saved" for result in flood)
        9000 < more < 10_100 or finish(True, f"under a limit of 10,000 writes, {more} of 10,100 more are saved")
finish(
    count < 50 or (CONTROL and code != 0),
    f"`ns set` exits {code} with {said.strip()!r}, and {count} of 50 writes are saved",
)
