"""Reads that start at the last data or at a time, and follows that take only the newest data entry."""

import time

from gateways import Gateway
from rig import ALICE, BOB, OWNER, Connect, Network, fate, numbered
from test_apps import batches, create_lots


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


def test_a_follow_waits_for_its_time(network: Network, connect: Connect) -> None:
    client = connect()
    ns, since = client.create(), round(time.time() * 1000) + 2000
    client.call("open", ns, since=since, follow=True)
    while not (later := [entry for entry in network.log(ns) if entry["time"] >= since]):
        client.write(ns, b"bid")
    assert client.take(ns, 1)["entries"] == later[:1]


def test_a_watcher_gets_the_newest_entry_through_faults(network: Network, connect: Connect) -> None:
    writer = connect()
    ns = writer.create()
    writer.write(ns, b"old")
    last = writer.write(ns, b"present")["seq"]
    writer.call("grant", ns, keys=[ALICE.public], roles=["reader"])
    gateway = Gateway(network.urls[0])
    watcher = connect([gateway.url])
    watcher.call("open", ns, ALICE, latest_ms=20, follow=True)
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


def test_a_watcher_is_sent_little_more_than_it_gives(network: Network, connect: Connect) -> None:
    writer, gateway, sent = connect(), Gateway(network.urls[0]), bytearray()
    ns = writer.create()
    writer.write(ns, b"opening")

    def note(data: bytes) -> bytes:
        sent.extend(data)
        return data

    gateway.meddle = note
    watcher = connect([gateway.url])
    watcher.call("open", ns, latest_ms=0, follow=True)
    watcher.take(ns, 1)
    # It asks only when its consumer does, so it gets the price of that moment.
    for turn in range(3):
        last = [writer.write(ns, b"price %d" % turn)["seq"] for _ in range(20)][-1]
        while watcher.take(ns, 1)["entries"][0]["seq"] < last:
            pass
    assert 3 <= sent.count(b"price") < 15


def test_a_watcher_is_told_if_a_recovery_has_lost_its_price(network: Network, connect: Connect) -> None:
    client = connect()
    lost, kept = client.create("lost"), client.create("kept")
    for ns in lost, kept:
        client.write(ns, b"backed up")
    backup = network.back_up(lost, kept)
    client.write(lost, b"later")
    for ns in lost, kept:
        client.call("open", ns, latest_ms=0, follow=True)
        client.take(ns, 1)
    network.recover(backup)
    for ns in lost, kept:
        client.call("resume", ns, open=True)
        for payload in numbered(0, 5):
            client.write(ns, payload)
    assert client.take(lost, 1).items() >= {"error": "diverged", "at": 3, "era": 1}.items()
    while (taken := client.take(kept, 1))["entries"][0]["seq"] < 8:
        pass
    assert taken["cursor"].endswith("@1~0.1~1.3")


def test_an_app_is_read_from_the_last_data_or_from_a_time(network: Network, connect: Connect) -> None:
    client, lots = connect(), create_lots(network, *range(2))
    house = client.create("house")
    for payload in numbered(0, 2):
        for lot in lots:
            client.write(lot, payload)
    client.call("grant", lots[0], keys=[ALICE.public])
    since = network.log(lots[0])[2]["time"]
    for start in {"start": "last-data"}, {"since": since}:
        client.call("read_app", house, OWNER, **start)
        wanted = [f"{lot}:{entry['seq']}" for lot in sorted(lots) for entry in network.log(lot)[2:]]
        early = [f"{lots[1]}:2"] if "since" in start and network.log(lots[1])[1]["time"] == since else []
        assert batches(client)["entries"] == sorted(wanted + early)
