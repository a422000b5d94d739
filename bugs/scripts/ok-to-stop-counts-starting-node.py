"""`ok-to-stop` must not count on a node that has just started, and signs nothing until its peers have answered.

n4 holds no seat, and a firewall drops the packets to its peer port. One follower is restarted, and the other is stopped
as soon as `ok-to-stop` allows it. The next write must be saved at once. With --control no packet is dropped.
"""

from decreekit import *

own_namespaces()
with Network(3, THREE, repair(balance=False)) as net:
    outsider = join(net, "n4")
    net.create("orders")
    leader = net.leader("orders")
    first, second = (node for node in net.nodes[:3] if node is not leader)
    rule = f"table ip wall {{ chain in {{ type filter hook input priority 0; tcp dport {outsider.peer} drop; }}; }}\n"
    CONTROL or subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)

    net.ok("node", "ok-to-stop", first.name)
    first.stop()
    first.start()
    wait(lambda: net.text("node", "ok-to-stop", second.name)[0] == 0, 20) or setup_failed("it is never ok to stop")
    print(f"at the yes, {first.name}'s /readyz answers", get(f"{first.url}/readyz")[0])
    second.stop()
    began = time.monotonic()
    net.ok("write", "orders", "bid", "--node", leader.url)
    took = time.monotonic() - began
finish(took > 1, f"after the yes and the stop, a write takes {took:.2f} s")
