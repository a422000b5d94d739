"""`ns move NS --to A,B,C` names the nodes that order the namespace already, so that it stays there. Default settings.

Then two other operators join. With --control, the namespace was on other members before the move.
"""

from operatorkit import *


def one_site(node):
    node.net.ok("node", "init", "--site", "fra", cwd=node.folder)


with Network() as net:
    for node in net.nodes:
        one_site(node)
        net.ok("node", "add", node.folder / "card.toml", "--key", f"op-{node.name}")
    ns = net.create("orders")
    net.ok("write", "orders", "one")
    members = lambda: sorted(
        one if isinstance(one, str) else one["name"]
        for one in net.ok("ns", "show", ns, "--timeout", "30s")[0]["members"]
    )
    move = lambda to: net.ok("ns", "move", ns, "--to", to, "--config", configs(net), limit=60)
    if CONTROL:
        join(net, "n4", site="fra")
        time.sleep(2)
        move("n1,n2,n4")
    time.sleep(25)
    print(move("n1,n2,n3"))
    for name in ("sin1", "sfo1"):
        join(net, name)
    began = time.monotonic()
    left = wait(lambda: members() != ["n1", "n2", "n3"], 45)
    took = time.monotonic() - began
    time.sleep(3)
    now = members()
finish(left, f"{took:.0f} s after two nodes joined, the namespace that was moved to n1, n2, n3 is on {now}")
