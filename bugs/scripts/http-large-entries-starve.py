"""An HTTP reader must reach the end of a log of large entries through a gateway with a modest link.

The gateway is no member, and receives 5 Mbit/s from its peers. The log has 12 MB, which that link carries in 20 s.
The reader asks as docs/http.md says, and asks again after any error. With --control the 12 MB are small entries.
"""

from hostkit import *

SIZE = 1000 if CONTROL else 1_000_000

with Network(4) as net:
    ns = net.create("files", "--public")
    last = net.ok("write", "files", "--lines", stdin=("a" * SIZE + "\n") * (12_000_000 // SIZE))[-1]["seq"]
    members = net.ok("ns", "show", "files")[0]["members"]
    gateway = next(node for node in net.nodes if node.name not in members)
    sh(
        "tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 5mbit quantum 1514"
    )
    sh(f"iptables -t mangle -A OUTPUT -d {gateway.ip} -j CLASSIFY --set-class 1:1")
    before, began, at, errors = gateway.metric("peer_received_bytes_total"), time.monotonic(), 1, []
    while at <= last and time.monotonic() - began < 100:
        status, body = get(f"{gateway.url}/v1/ns/{ns}/entries?from={at}", 40)
        if status == 200:
            at = json.loads(body)["next"]
        else:
            errors.append(status)
            time.sleep(1)
    took, carried = time.monotonic() - began, gateway.metric("peer_received_bytes_total") - before
finish(
    at <= last,
    f"in {took:.0f} s the gateway received {carried / 1e6:.0f} MB, and the reader got {at - 1} of {last} entries, with the errors {errors}",
)
