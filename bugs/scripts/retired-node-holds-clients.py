"""Retired nodes that run again must not hold up a client that also knows the living ones, or mislead `status`.

Three founders are replaced, retired and started again. They are first in the client's profile. The power is then cut on the
three living nodes, which return. With --control the retired nodes stay off.
"""

from restorekit import *

with Network(3, ("--no-tickets", "--members", "3")) as net:
    net.create("orders")
    retired = list(net.nodes)
    living = [join(net, f"m{number}") for number in range(3)]
    for node in retired:
        net.ok("node", "retire", node.name, "--key", f"op-{node.name}", "--wait", "--timeout", "60s")
    save(net, "saved", 1)
    cut_power(retired)
    if not CONTROL:
        power_on(retired)
        time.sleep(4)
    cut_power(living)
    power_on(living)
    read_at(net, living[0], seconds=30) or setup_failed("the living nodes do not serve")
    began = time.monotonic()
    write = net.text("write", "orders", "later")[0]
    seconds = time.monotonic() - began
    status, said, _ = net.text("status")
    print(said)
finish(
    write != 0 or seconds > 2 or "has no quorum" in said,
    f"the committee serves; a write exits {write} after {seconds:.0f} s, and `status` exits {status}",
)
