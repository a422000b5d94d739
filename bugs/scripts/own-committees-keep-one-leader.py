"""Leadership must be evened out after a restart, also among the committees that serve one namespace each.

Three nodes have 24 namespaces with their own committees. Each node is restarted in turn, and the network rests for
40 reviews. Each node must then lead some, and none over two thirds.
With --control the 24 committees are shared ones.
"""

from hostkit import *

COUNT = 24


def hurry(node: Node) -> None:
    node.config.write_text(node.config.read_text().replace("[repair]\n", '[repair]\nreview_every = "1s"\n'))


def carve(net: Network, prefix: str) -> bool | None:
    for node in net.nodes:
        token = (node.folder / "data/admin.token").read_text().strip()
        request = urllib.request.Request(
            f"http://127.0.0.1:{node.admin}/carve",
            json.dumps({"prefix": prefix}).encode(),
            {"Authorization": f"Bearer {token}", "Content-Type": "application/json"},
        )
        try:
            return HTTP.open(request, timeout=5).status == 200
        except OSError:
            pass


with Network(before_start=hurry) as net:
    leads = lambda: [int(node.metric("replicas_leading")) for node in net.nodes]
    for number in range(COUNT):
        if CONTROL:
            wait(lambda: carve(net, f"{number * 8:02x}/5"), 20)
        else:
            net.create(f"lot-{number}", "--own-committee")
    if not wait(lambda: sum(leads()) > COUNT, 60):
        print(f"setup failed: the nodes lead {leads()}")
        sys.exit(2)
    for node in net.nodes:
        node.stop()
        node.start()
        wait(lambda: net.text("status")[0] == 0, 30)
    before = leads()
    is_even = wait(lambda: sum(now := leads()) > COUNT and 3 * max(now) <= 2 * sum(now) and min(now) > 0, 40)
    after = leads()
finish(
    not is_even,
    f"the nodes lead {before} after the restarts, and {after} {'soon after' if is_even else '40 reviews later'}",
)
