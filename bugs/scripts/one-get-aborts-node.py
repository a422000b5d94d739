"""One GET with no key or token, and an out-of-range `timeout`, must get 400. Every node must go on serving.

--control: a value that is out of range too, but one millisecond shorter.
"""

from fieldnet import *

SPAN = "18446744073709551615s" + ("999ms" if "--control" in sys.argv else "1000ms")
with Network() as net:
    net.create("feed")
    net.ok("write", "feed", "before")
    anywhere = "0" * 64  # no such namespace
    paths = [
        f"/v1/ns/{anywhere}/head?timeout={SPAN}",
        f"/v1/ns/{anywhere}/entries?wait={SPAN}",
        f"/v1/ns/{anywhere}?timeout={SPAN}",
    ]
    statuses = [get(node.url + path)[0] for node, path in zip(net.nodes, paths)]
    time.sleep(2)
    exits = [node.child.poll() for node in net.nodes]
    said = [line for node in net.nodes for line in node.log().splitlines() if "panicked" in line or "overflow" in line][
        :2
    ]
    code = net.text("write", "feed", "after", "--timeout", "3s")[0]
finish(
    exits != [None] * 3 or statuses != [400] * 3,
    f"one GET to each of 3 nodes: statuses {statuses}, node exits {exits}, the next write exits {code}; {said}",
)
