"""Watching a close through trims, outages and recoveries."""

import time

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
