"""`ns move` names a node that its operator has drained. The copy takes about 20 s. Default settings. With --control the node is not drained."""

from operatorkit import *


def behind_slow_link(node):
    relay = Relay(node.peer, up_bytes_per_s=1_000_000)
    node.net.ok("node", "init", "--peers-advertise", f"127.0.0.1:{relay.port}", cwd=node.folder)


with Network() as net:
    ns = net.create("orders", "--own-committee")
    net.ok("write", "orders", "--lines", stdin=("x" * 100_000 + "\n") * 200)
    net.before_start = behind_slow_link
    join(net, "n4", drained=not CONTROL)
    time.sleep(3)
    began = time.monotonic()
    try:
        code = net.text("ns", "move", "orders", "--to", "n1,n2,n4", "--config", configs(net), limit=70)[:2]
    except subprocess.TimeoutExpired:
        code = None
    took = time.monotonic() - began
    time.sleep(12)
    members = sorted(net.ok("ns", "show", ns)[0]["members"])
    moving = [one["learners"] for one in net.leader(ns).status()["replicas"] if one["learners"]]
finish(
    code is None or (code[0] == 0 and "n4" not in members),
    f"after {took:.0f} s `ns move` gave {code}; the members are {members}, and the learners {moving}",
)
