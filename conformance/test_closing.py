"""Watching a close through trims, outages and recoveries."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from websockets.sync.client import connect as connect_socket

from gateways import Liar
from rig import ALICE, Connect, Network, fate


def after(seconds: float) -> int:
    return int((time.time() + seconds) * 1000)


def test_a_watch_outlasts_a_trim_and_ends_with_a_deletion(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create()
    assert client.call("watch", ns) == {"closed": False}
    client.write(ns, b"bid")
    network.cli("ns", "trim", ns, "--below", "3")
    client.call("close_at", ns, time=after(3600))
    assert client.call("watch", ns) == {"closed": False}
    network.cli("ns", "delete", ns)
    assert client.call("watch", ns) == connect().call("watch", ns) == {"closed": True}


def test_a_frozen_lot_is_neither_open_nor_closed_and_a_watch_of_lost_entries_diverges(
    network: Network, connect: Connect
) -> None:
    client, guest = connect(), connect()
    ns, loses = client.create("lot"), client.create("loses")
    client.call("grant", ns, keys=[ALICE.public], roles=["reader"])
    assert guest.call("watch", ns, ALICE) == {"closed": False}
    backup = network.back_up(ns, loses)
    client.write(loses, b"lost")
    assert client.call("watch", loses) == {"closed": False}
    network.recover(backup)

    assert guest.call("watch", ns, ALICE) == client.call("watch", ns) == {"closed": None}
    for one in ns, loses:
        client.call("resume", one, open=True)
        assert isinstance(fate(client.call("close_at", one, time=after(1))), int)
    while (state := guest.call("watch", ns, ALICE)) != {"closed": True}:
        assert state == {"closed": False}
    assert client.call("watch", loses)["error"] == "diverged"


def test_a_first_extension_counts_from_the_data_before_it(network: Network, connect: Connect) -> None:
    client, close_at, day = connect(), after(3600), 86_400_000
    for name, has_bid, extend_ms in ("late", True, day), ("short", True, 1000), ("empty", False, day):
        ns = client.create(name)
        client.call("close_at", ns, time=close_at)
        if has_bid:
            client.write(ns, b"bid")
        owed = network.log(ns)[-1]["time"] + extend_ms if name == "late" else close_at
        for _ in range(2):
            assert fate(client.call("set", ns, settings={"extend_ms": extend_ms}, id="extend")) == 3 + has_bid
        [state] = network.cli("ns", "closing", ns)
        assert round(datetime.fromisoformat(state["closes_at"]).timestamp() * 1000) == owed
        assert len(network.log(ns)) == 3 + has_bid
        other = client.call("set", ns, settings={"extend_ms": extend_ms + 1}, id="extend")
        assert fate(other) == "refused: conflict"


def test_data_from_before_the_first_extension_counts_through_later_changes(
    network: Network, connect: Connect
) -> None:
    def closes_at(**settings: int | None) -> int | None:
        if settings:
            assert client.call("set", ns, settings=settings)["outcome"] == "saved"
        time = network.cli("ns", "closing", ns)[0]["closes_at"]
        return round(datetime.fromisoformat(time).timestamp() * 1000) if time else None

    client, close_at, day = connect(), after(3600), 86_400_000
    ns = client.create()
    client.write(ns, b"bid")
    bid_at = network.log(ns)[-1]["time"]
    assert closes_at(extend_ms=2 * day) is None
    assert closes_at(close_at=close_at) == bid_at + 2 * day
    assert closes_at(extend_ms=day) == bid_at + 2 * day
    assert closes_at(close_at=close_at) == bid_at + day
    assert closes_at(extend_ms=None, close_at=close_at) == close_at

    proposal = str(network.home / "proposal")
    network.cli("ns", "set", ns, "--extend", "3d", "--propose", proposal)
    network.cli("sign", proposal)
    network.cli("submit", proposal)
    assert closes_at() == bid_at + 3 * day
    client.write(ns, b"a bid that counts")
    assert closes_at(extend_ms=1000, close_at=close_at) == close_at


def test_a_first_extension_covers_the_bids_that_race_it(
    network: Network, connect: Connect, any_client: Connect
) -> None:
    client, bidder, day = connect(), any_client(language="rust"), 86_400_000
    ns = client.create()
    client.call("close_at", ns, time=after(3600))
    is_set = threading.Event()

    def bid() -> None:
        while not is_set.is_set():
            bidder.write(ns, b"bid")

    bidder.write(ns, b"bid")
    with ThreadPoolExecutor() as pool:
        bidding = pool.submit(bid)
        seq = fate(client.call("set", ns, settings={"extend_ms": day}))
        is_set.set()
        bidding.result()
    assert isinstance(seq, int)
    log = network.log(ns)
    assert [entry["kind"] for entry in log[2:] if entry["kind"] != "data"] == ["set"]
    close_at = network.cli("ns", "policy", ns)[0]["close_at"]
    assert round(datetime.fromisoformat(close_at).timestamp() * 1000) >= log[seq - 2]["time"] + day


def test_a_client_that_does_not_know_the_reason_is_told_not_entitled(
    network: Network, any_client: Connect
) -> None:
    # The bytes of messages, as docs/formats.md numbers them.
    knows_later_reasons, declined, not_yet = b"\2" + (2**53 - 2).to_bytes(8, "little"), b"\3", b"\1"
    not_entitled, closes_early = b"\2", b"\x0e"
    caught: list[bytes] = []

    def catch(message: bytes) -> bytes | None:
        is_it = message[0] == 0 and (86_400_000).to_bytes(8, "little") in message
        caught.extend([message] if is_it else [])
        return declined + message[1:9] + not_yet + not_entitled if is_it else None

    client = any_client([Liar(network.urls[0], answer=catch).url], language="rust")
    ns = client.create()
    network.cli("ns", "set", ns, "--close-at", "1h")
    client.write(ns, b"bid")
    client.call("set", ns, settings={"extend_ms": 86_400_000})
    named = (network.log(ns)[-1]["time"] + 86_400_000).to_bytes(8, "little")
    [write] = caught
    for first, reason in (b"", not_entitled), (knows_later_reasons, closes_early + named):
        with connect_socket(network.urls[0].replace("http", "ws", 1) + "/v1/socket", proxy=None) as node:
            node.recv()
            node.send(first + write)
            assert node.recv(decode=False) == declined + write[1:9] + not_yet + reason
