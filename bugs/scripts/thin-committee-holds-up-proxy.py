"""A proxy's small read of one namespace must not wait for its reads of another that is behind a thin link.

One committee's nodes share a link of 10 Mbit/s, and 24 callers page through its namespace and take each answer at once.
After 10 s another caller reads three entries of another committee, twice. With --control the link is not limited.
"""

import random

from connectorskit import *


def limit(nodes):
    steps = [
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 10mbit quantum 1500",
    ]
    steps += (
        f"tc filter add dev lo parent 1: protocol ip u32 match ip {end} {node.peer} 0xffff flowid 1:1"
        for node in nodes
        for end in ("sport", "dport")
    )
    for step in steps:
        subprocess.run(step.split()).returncode and setup_failed(f"`{step}` failed")


with Network() as net:
    net.create("near"), net.create("far")
    members = apart(net, "far")
    save(net, "x", 3, "near"), save(net, "y" * 100_000, 2000, "far")
    piped = {"stdout": subprocess.PIPE, "text": True}
    proxy = json.loads(start(net, "proxy", "--json", **piped).stdout.readline())

    def page(name, first):
        began = time.monotonic()
        url = f"{proxy['url']}/v1/ns/{name}/page?from={first}"
        return get(url, 60, Authorization=f"Bearer {proxy['token']}")[0], round(time.monotonic() - began, 1)

    def read_far():
        while page("far", random.randint(2, 1980))[0]:
            time.sleep(0.2)

    CONTROL or limit(members)
    for _ in range(24):
        background(read_far)
    time.sleep(10)
    reads = [page("near", 1) for _ in range(2)]
finish(all(seconds > 10 for _, seconds in reads), f"the small reads' statuses and seconds are {reads}")
