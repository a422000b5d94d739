"""Readers of one namespace must not hold up its writer: every bid must be saved within 2 s.

Three members can each send 20 Mbit/s to their peers. A writer's bids take a third of the leader's link. Clients at six
other nodes follow the bids and read an archive of 20 MB again and again. With --control nobody reads.
"""

import contextlib
import http.client
import urllib.request

from hostkit import *

BIDS, BID_BYTES, GAP_S = 400, 20_000, 0.05
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))

with Network(9, found=("--no-tickets", "--members", "3")) as net:
    ns = net.create("auction", "--public")
    net.ok("write", "auction", "--lines", stdin=("x" * 100_000 + "\n") * 200)
    seated = net.ok("ns", "show", "auction")[0]["members"]
    members = [node for node in net.nodes if node.name in str(seated)]
    gateways = [node for node in net.nodes if node not in members]
    shape({node: 20 for node in members})
    read_bytes, stop = [], []

    def read(node, parameters):
        url = f"{node.url}/v1/ns/{ns}/entries?{parameters}"
        while not stop:
            with contextlib.suppress(OSError, http.client.HTTPException):
                request = urllib.request.Request(url, headers={"Accept": "text/event-stream"})
                for line in DIRECT.open(request, timeout=60):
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
        # It stops at a bid that times out.
        with contextlib.suppress(BrokenPipeError):
            os.write(writer.stdin.fileno(), b"x" * BID_BYTES + b"\n")
        time.sleep(GAP_S)
    rate = sum(read_bytes) / (time.monotonic() - sent[0])
    wait(lambda: len(saved) == BIDS, 30)
    stop.append(True)
waits = sorted(end - start for start, end in zip(sent, saved))
median, worst = waits[len(waits) // 2], waits[-1]
finish(
    len(saved) < BIDS or worst > 2,
    f"{len(saved)} of {BIDS} bids were saved, after {median * 1000:.0f} ms at the median and {worst * 1000:.0f} ms at worst; "
    f"readers got {rate / 1e6:.1f} MB/s",
)
