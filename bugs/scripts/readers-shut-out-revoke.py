"""Readers of one namespace's archive shut out `revoke`, and small reads, in another namespace.

Three members can each send 20 Mbit/s to their peers. 48 event streams at six other nodes read a public archive of 20 MB again and again.
The owner of another namespace, which has a few small entries, revokes bidders and reads it through each of those nodes in turn.
Every command must work. With --control nobody reads the archive.
"""

import contextlib
import http.client

from hostkit import *

TRIES, STREAMS = 6, 8

with Network(9, found=("--no-tickets", "--members", "3")) as net:
    archive = net.create("archive", "--public")
    net.ok("write", "archive", "--lines", stdin=("x" * 100_000 + "\n") * 200)
    committee = lambda ns: net.ok("ns", "show", ns)[0]["committee"]
    lot = next(ns for number in range(500) if committee(ns := net.create(f"lot{number}")) == committee(archive))
    bidders = [net.key(f"bidder{number}") for number in range(TRIES)]
    net.ok("grant", lot, *bidders)
    seated = net.ok("ns", "show", "archive")[0]["members"]
    gateways = [node for node in net.nodes if node.name not in seated]
    shape({node: 20 for node in net.nodes if node.name in seated})
    read_bytes, stop = [], []

    def read(node):
        request = urllib.request.Request(
            f"{node.url}/v1/ns/{archive}/entries?to=200", headers={"Accept": "text/event-stream"}
        )
        while not stop:
            with contextlib.suppress(OSError, http.client.HTTPException):
                for line in HTTP.open(request, timeout=60):
                    read_bytes.append(len(line))

    for node in [] if CONTROL else gateways * STREAMS:
        background(read, node)
    began = time.monotonic()
    time.sleep(8)
    failed = {"write": 0, "revoke": 0, "read": 0}

    def attempt(*args):
        start = time.monotonic()
        code, _, error = net.run(*args, "--node", own.url)
        print(f"{args[0]}: exit {code} after {time.monotonic() - start:.1f} s {error[:110]}", flush=True)
        failed[args[0]] += code != 0

    for bidder, own in zip(bidders, gateways):
        commands = ("write", lot, "bid"), ("revoke", lot, bidder), ("read", lot)
        for thread in [background(attempt, *args) for args in commands]:
            thread.join()
    rate = sum(read_bytes) / (time.monotonic() - began)
    stop.append(True)
    shape({})
    bidding = sum(net.run("write", lot, "bid", "--key", f"bidder{number}")[0] == 0 for number in range(TRIES))
finish(
    failed["revoke"] + failed["read"] > 0,
    f"of {TRIES} each, {failed['revoke']} revocations, {failed['read']} reads and {failed['write']} writes failed; "
    f"{bidding} of the bidders can still bid; the archive's readers got {rate / 1e6:.1f} MB/s",
)
