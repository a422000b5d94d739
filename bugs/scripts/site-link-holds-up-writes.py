"""Readers hold up a writer where two members share their site's link: every bid must be saved within 2 s.

Five members stand at three sites (2, 2 and 1). Each site can send 20 Mbit/s to the others, and any amount within itself. The bids take a quarter of
the leader's site's link. Clients at eight other nodes follow them and read an archive of 20 MB again and again. With --control nobody reads.
With --no-lan neighbours reach each other through that link too, which shows the second cause alone.
"""

import contextlib
import http.client

from hostkit import *

BIDS, BID_BYTES, GAP_S = 400, 10_000, 0.05
PAIRS = [("n1", "n2"), ("n3", "n4")]

with Network(13, found=("--no-tickets", "--members", "5")) as net:
    named = {node.name: node for node in net.nodes}
    members, gateways = net.nodes[:5], net.nodes[5:]
    ns = net.create("auction", "--public", "--own-committee")
    configs = [flag for node in net.nodes for flag in ("--config", node.config)]
    net.ok("ns", "move", "auction", "--to", ",".join(node.name for node in members), *configs, "--timeout", "60s")
    net.ok("write", "auction", "--lines", stdin=("x" * 100_000 + "\n") * 200)
    shape({named[name]: 20 for name in ("n1", "n3", "n5")})
    for one, other in PAIRS:
        sh(
            f"iptables -t mangle -A OUTPUT -s {named[other].ip} -d 127.0.1.0/24 -j CLASSIFY --set-class 1:{named[one].number}"
        )
    for one, other in [] if "--no-lan" in sys.argv else PAIRS + [pair[::-1] for pair in PAIRS]:
        sh(f"iptables -t mangle -I OUTPUT -s {named[one].ip} -d {named[other].ip} -j ACCEPT")
    print("the leader is", net.leader("auction").name)
    read_bytes, stop = [], []

    def read(node, parameters):
        url = f"{node.url}/v1/ns/{ns}/entries?{parameters}"
        while not stop:
            with contextlib.suppress(OSError, http.client.HTTPException):
                for line in HTTP.open(urllib.request.Request(url, headers={"Accept": "text/event-stream"}), timeout=60):
                    read_bytes.append(len(line))

    writer = net.spawn("write", "auction", "--lines", "--json", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    sent, saved = [], []
    background(lambda: saved.extend(time.monotonic() for line in writer.stdout if b'"saved"' in line))
    for bid in range(BIDS):
        if bid == 20 and not CONTROL:
            for node in gateways:
                background(lambda node=node: read(node, "to=200"))
                background(lambda node=node: read(node, "from=next"))
        sent.append(time.monotonic())
        with contextlib.suppress(BrokenPipeError):
            os.write(writer.stdin.fileno(), b"x" * BID_BYTES + b"\n")
        time.sleep(GAP_S)
    rate = sum(read_bytes) / (time.monotonic() - sent[0])
    wait(lambda: len(saved) == BIDS, 30)
    stop.append(True)
    print("the leader is", net.leader("auction").name)
waits = sorted(end - start for start, end in zip(sent, saved))
median, worst = waits[len(waits) // 2], waits[-1]
finish(
    len(saved) < BIDS or worst > 2,
    f"{len(saved)} of {BIDS} bids were saved, after {median * 1000:.0f} ms at the median and {worst * 1000:.0f} ms at worst; "
    f"readers got {rate / 1e6:.1f} MB/s",
)
