"""Reads that start at the last data or at a time, and follows that take only the newest data entry."""

import time

from gateways import Gateway
from rig import ALICE, BOB, Connect, Network, fate, numbered


def test_a_read_starts_at_the_last_data_or_at_a_time(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create()
    assert client.read(ns, start="last-data") == []
    # Two of these fill a page, so a search gets answers that are cut short.
    for payload in [*numbered(0, 9), *[bytes(600_000)] * 3]:
        client.write(ns, payload)
    for key in ALICE, BOB:
        client.call("grant", ns, keys=[key.public])
    for floor in 1, 6, 14:
        network.cli("ns", "trim", ns, "--below", str(floor))
        log = network.log(ns)
        assert client.read(ns, start="last-data") == [entry for entry in log if floor <= 13 <= entry["seq"]]
        for since in 1, log[1]["time"], log[3]["time"] + 1, log[-1]["time"], log[-1]["time"] + 1:
            assert client.read(ns, since=since) == [entry for entry in log if entry["time"] >= since]


def test_a_follow_waits_for_its_time(connect: Connect) -> None:
    client = connect()
    ns, since = client.create(), round(time.time() * 1000) + 500
    client.call("open", ns, since=since, follow=True)
    client.write(ns, b"in time")
    [entry] = client.take(ns, 1)["entries"]
    assert entry["time"] >= since


def test_a_watcher_gets_the_newest_entry_through_faults(network: Network, connect: Connect) -> None:
    writer = connect()
    ns = writer.create()
    writer.write(ns, b"old")
    last = writer.write(ns, b"present")["seq"]
    writer.call("grant", ns, keys=[ALICE.public], roles=["reader"])
    gateway = Gateway(network.urls[0])
    watcher = connect([gateway.url])
    watcher.call("open", ns, ALICE, latest_ms=20)
    taken = watcher.take(ns, 1)
    assert ([entry["seq"] for entry in taken["entries"]], taken["skipped"]) == ([last], 0)

    for fault in None, None, "forgery", "failover":
        if fault == "forgery":
            gateway.meddle = lambda data: data.replace(b"payload", b"forgery")
        elif fault == "failover":
            network.kill(network.leader(ns))
        writer.call("append", ns, data=numbered(0, 300))
        newest, count = writer.flush()[-1], 0
        writer.call("grant", ns, keys=[BOB.public])
        log = network.log(ns)
        while last != newest:
            taken = watcher.take(ns, 1)
            last, count = last + taken["skipped"] + 1, count + 1
            assert taken["entries"] == [log[last - 1]]
        assert count < 300
    assert gateway.left.is_set()

    assert writer.read(ns, resume=taken["cursor"]) == log[last:]
    assert isinstance(fate(writer.call("revoke", ns, keys=[ALICE.public])), int)
    writer.write(ns, b"secret")
    assert watcher.take(ns, 1) == {"error": "not_reader"}
