"""Readers of many archives still shut out `revoke` in a lot that has 1,000 bidders.

Three members can each send 20 Mbit/s to their peers. 48 event streams at six other nodes each read an archive of their own, again and again.
The owner of another namespace revokes one bidder through each of those nodes. Every command must work.
Clients cannot reach the members, as on a large network where a client that changes nodes seldom meets one.
With --control nobody reads. With --small the lot has only six bidders, so its policy is under 16 KiB.
"""

import contextlib
import http.client

from hostkit import *

STREAMS, OTHERS = 8, 0 if "--small" in sys.argv else 1000
keelway = python_sdk()

with Network(9, found=("--no-tickets", "--members", "3")) as net:
    committee = lambda ns: net.ok("ns", "show", ns)[0]["committee"]
    home = committee(lot := net.create("lot"))
    seated = net.ok("ns", "show", lot)[0]["members"]
    gateways = [node for node in net.nodes if node.name not in seated]
    neighbours = (ns for number in range(2000) if committee(ns := net.create(f"a{number}", "--public")) == home)
    streams = [(node, next(neighbours)) for node in gateways * STREAMS]
    for _, archive in streams:
        net.ok("write", archive, "--lines", stdin=("x" * 100_000 + "\n") * 20)
    bidders = [net.key(f"bidder{number}") for number in range(len(gateways))]
    net.ok("grant", lot, *bidders, *(keelway.Key.generate().public for _ in range(OTHERS)))
    shape({node: 20 for node in net.nodes if node.name in seated})
    for node in [node for node in net.nodes if node.name in seated]:
        sh(f"iptables -A INPUT -p tcp -d {node.client_ip} --dport 7400 -j REJECT --reject-with tcp-reset")
    read_bytes, stop, failed = [], [], {"write": 0, "revoke": 0}

    def read(node, archive):
        request = urllib.request.Request(
            f"{node.url}/v1/ns/{archive}/entries?to=20", headers={"Accept": "text/event-stream"}
        )
        while not stop:
            with contextlib.suppress(OSError, http.client.HTTPException):
                for line in HTTP.open(request, timeout=60):
                    read_bytes.append(len(line))

    def attempt(node, *args):
        start = time.monotonic()
        code, out, error = net.text(*args, "--node", node.url)
        print(
            f"{args[0]}: exit {code} after {time.monotonic() - start:.1f} s {(error or out).strip()[:150]}", flush=True
        )
        failed[args[0]] += code != 0

    for stream in [] if CONTROL else streams:
        background(read, *stream)
    began = time.monotonic()
    time.sleep(8)
    for bidder, node in zip(bidders, gateways):
        attempt(node, "write", lot, "bid")
        attempt(node, "revoke", lot, bidder)
    rate = sum(read_bytes) / (time.monotonic() - began)
    stop.append(True)
    shape({})
    bidding = sum(
        net.run("write", lot, "bid", "--key", f"bidder{number}", "--node", gateways[0].url)[0] == 0
        for number in range(len(bidders))
    )
finish(
    failed["revoke"] > 0,
    f"of {len(bidders)} each, {failed['revoke']} revocations and {failed['write']} writes failed; "
    f"{bidding} of the bidders can still bid; the archives' readers got {rate / 1e6:.1f} MB/s",
)
