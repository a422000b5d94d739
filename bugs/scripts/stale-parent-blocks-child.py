"""A committee with a running majority takes no writes, because ANOTHER committee has lost its majority.

Five nodes. M is stopped (SIGTERM) while a namespace on the shared committee {A, B, M} asks for five members, and gets
{A, B, M, D, E}. A and B then fail, and M starts again with its own disk and restart note. M, D and E are three of the
namespace's five members, so it must go on. With --control, M stops only after the namespace has its five members.
"""

from quorumkit import *

with cluster(5) as net:
    ns = net.create("orders")
    net.ok("write", "orders", "first")
    a, b, m = members(net, ns)
    d, e = (node for node in net.nodes if node not in (a, b, m))
    if not CONTROL:
        m.stop()
    net.ok("ns", "set", "orders", "--members", "5")
    settled = lambda seat: len(seat.get("members", [])) == 5 and not seat["outgoing"]
    need(wait(lambda: settled(seats(d).get(ns + "/256", {})), 50), "the committee grows to five")
    net.ok("write", "orders", "second")
    time.sleep(2)
    if CONTROL:
        m.stop()
    a.stop(signal.SIGKILL), b.stop(signal.SIGKILL)
    need(m.start(), "M starts")
    writes = lambda: net.run("write", "orders", "third", "--id", "third", "--node", d.url, "--timeout", "5s")[0] == 0
    went_on = wait(writes, 60)
    print(
        *(
            line
            for line in net.text("status", "--node", d.url)[1].splitlines()
            if ns[:8] in line or "nodes answer" in line
        ),
        sep="\n",
    )
    print(f"{m.name} has taken its seat on the namespace's committee:", ns + "/256" in seats(m))
finish(
    not went_on,
    f"with 3 of the namespace's 5 members running on their own disks, a write is saved within 60 s: {bool(went_on)}",
)
