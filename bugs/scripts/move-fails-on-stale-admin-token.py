"""`ns move` copies a namespace over a thin link, with every node's settings. Meanwhile the members are restarted one at a time. The command
holds the admin tokens from its start, so the next leader turns it away, and it fails though the move goes on and ends.

With --control nothing is restarted."""

from operatorkit import *


def behind_thin_link(node):
    relay = Relay(node.peer, up_bytes_per_s=1_000_000)
    node.net.ok("node", "init", "--peers-advertise", f"127.0.0.1:{relay.port}", cwd=node.folder)


with Network() as net:
    ns = net.create("orders", "--own-committee")
    net.ok("write", "orders", "--lines", stdin=("x" * 100_000 + "\n") * 250)
    first = list(net.nodes)
    net.before_start = behind_thin_link
    new = join(net, "new")
    members = lambda: sorted(net.ok("ns", "show", ns, "--timeout", "30s")[0]["members"])
    move = net.spawn("ns", "move", ns, "--to", "n1,n2,new", "--config", configs(net), stderr=subprocess.PIPE, text=True)
    wait(lambda: seats(new)["total"], 20) or setup_failed("the move did not begin")
    time.sleep(1)
    for node in [] if CONTROL else first:
        node.stop(), node.start(), time.sleep(1)
    said = move.communicate(timeout=100)[1].strip()
    wait(lambda: members() == ["n1", "n2", "new"], 90) or setup_failed("the move did not end")
finish(move.returncode != 0, f"the move ended, and `ns move` exits {move.returncode} with {said!r}")
