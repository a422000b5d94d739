"""On thin shared links, readers still stop a writer: every bid must be saved within the command's 10 s.

As site-link-holds-up-writes, but each site can send MBIT (4) Mbit/s, and one bid of 100 bytes is sent each second. One page from each of a site's two members,
which is the documented wait, takes 4.2 s. With --control nobody reads. With --own-links no two members share a link.
"""

import contextlib
import http.client

from hostkit import *

BID_BYTES, MBIT = 100, float(os.environ.get("MBIT", 4))
PAIRS = [] if "--own-links" in sys.argv else [("n1", "n2"), ("n3", "n4")]

with Network(13, found=("--no-tickets", "--members", "5")) as net:
    named = {node.name: node for node in net.nodes}
    members, gateways = net.nodes[:5], net.nodes[5:]
    ns = net.create("auction", "--public", "--own-committee")
    configs = [flag for node in net.nodes for flag in ("--config", node.config)]
    net.ok("ns", "move", "auction", "--to", ",".join(node.name for node in members), *configs, "--timeout", "60s")
    net.ok("write", "auction", "--lines", stdin=("x" * 100_000 + "\n") * 200)
    time.sleep(2)
    shape({node: MBIT for node in members if node.name not in [other for _, other in PAIRS]})
    for one, other in PAIRS:
        sh(
            f"iptables -t mangle -A OUTPUT -s {named[other].ip} -d 127.0.1.0/24 -j CLASSIFY --set-class 1:{named[one].number}"
        )
    for one, other in PAIRS + [pair[::-1] for pair in PAIRS]:
        sh(f"iptables -t mangle -I OUTPUT -s {named[one].ip} -d {named[other].ip} -j ACCEPT")
    term = lambda: max(
        seat["term"] for node in members for seat in node.status()["replicas"] if seat["committee"].startswith(ns)
    )
    first_term, read_bytes, stop, bids = term(), [], [], []

    def read(node, parameters):
        url = f"{node.url}/v1/ns/{ns}/entries?{parameters}"
        while not stop:
            with contextlib.suppress(OSError, http.client.HTTPException):
                for line in HTTP.open(urllib.request.Request(url, headers={"Accept": "text/event-stream"}), timeout=60):
                    read_bytes.append(len(line))

    def bid():
        start = time.monotonic()
        code, out, error = net.text("write", ns, "x" * BID_BYTES, "--node", gateways[0].url)
        bids.append((start, time.monotonic() - start, code, (error or out).strip().split(" (")[0]))

    began, threads = time.monotonic(), []
    for second in range(70):
        if second == 2 and not CONTROL:
            for node in gateways:
                background(read, node, "to=200"), background(read, node, "from=next")
        threads.append(background(bid))
        time.sleep(1)
        if os.environ.get("TRACE"):
            queues = subprocess.run(
                "tc -s class show dev lo | grep backlog | cut -d' ' -f3", shell=True, capture_output=True, text=True
            ).stdout.split()
            print(second, "term", term(), queues)
    for thread in threads:
        thread.join()
    rate, elections = sum(read_bytes) / (time.monotonic() - began), term() - first_term
    stop.append(True)
print("seconds for each bid:", " ".join(f"{took:.1f}{'!' * bool(code)}" for _, took, code, _ in sorted(bids)))
failed = [why for _, _, code, why in bids if code]
finish(
    failed,
    f"{len(failed)} of {len(bids)} bids failed {set(failed) or ''}; the term rose by {elections}; readers got {rate / 1e6:.1f} MB/s",
)
