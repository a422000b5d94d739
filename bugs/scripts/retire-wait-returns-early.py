"""Two nodes are replaced as docs/operators.md says: `node retire --wait`, then stop it. Default settings.

The commands go through a node that serves clients and holds no seat. A namespace with its own committee holds 100 MB, and
the links between nodes carry 1.5 MB/s each, so that its copy takes over a minute. With --control the commands go through a member.
"""

from operatorkit import *

rate = [None]


class SlowLink(Relay):
    def pump(self, source, sink, address, _):
        try:
            while data := source.recv(1 << 15):
                sink.sendall(data)
                if (slow := rate[0]) and time.monotonic() < slow[1]:
                    time.sleep(len(data) / slow[0])
        except OSError:
            pass
        self.end(source, sink)


def behind_slow_link(node):
    node.net.ok("node", "init", "--peers-advertise", f"127.0.0.1:{SlowLink(node.peer).port}", cwd=node.folder)


with Network() as net:
    n1, n2, n3 = net.nodes
    for node in net.nodes:
        behind_slow_link(node)
        net.ok("node", "add", node.folder / "card.toml", "--key", f"op-{node.name}")
        node.stop()
        node.start()
    net.before_start = behind_slow_link
    ns = net.create("orders", "--own-committee", "--timeout", "30s")
    wait(lambda: net.ok("ns", "show", ns)[0]["own_committee"], 20) or setup_failed("no committee of its own")
    net.ok("write", "orders", "--lines", "--timeout", "30s", stdin=("x" * 100_000 + "\n") * 1000)
    gateway = join(net, "gateway", drained=True)
    for name in ("n4", "n5"):
        join(net, name)
    time.sleep(3)

    early = []
    for node in (n1, n2):
        began = time.monotonic()
        # A command that does wait should not take minutes: the links get fast again after 45 s of it.
        rate[0] = (1_500_000, began + 45)
        code, out, err = net.text(
            "node",
            "retire",
            node.name,
            "--wait",
            "--key",
            f"op-{node.name}",
            "--node",
            (n3 if CONTROL else gateway).url,
            limit=100,
        )
        code == 0 or setup_failed(f"retire exits {code}: {err}")
        held = [seat["committee"][:8] for seat in seats(node)["seats"] if seat["votes"]]
        members = net.ok("ns", "show", ns, "--node", n3.url, "--timeout", "30s")[0]["members"]
        print(
            f"after {time.monotonic() - began:.0f} s: {out.strip()!r}. It votes on {held}, and the members of orders are {members}"
        )
        early += [node.name] if node.name in members else []
        node.stop()
    rate[0] = None
    write = net.run("write", "orders", "last", "--node", n3.url, "--timeout", "20s")[0]
    status = net.text("status", "--node", n3.url)[1].strip().split("\n")[-1].replace(ns, "orders")
finish(
    early or write,
    f"`retire --wait` returned while these still held a seat: {early}; once they were stopped a write exits {write}, and status says: {status}",
)
