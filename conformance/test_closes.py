"""Which closes a worker is told of when data is dropped, and a catalog's trim that passes a worker."""

import signal
import time

import pytest

from rig import Client, Connect, Json, Network
from test_apps import create_lots
from test_trouble import take, work


@pytest.fixture
def dev_flags() -> list[str]:
    return ["--nodes", "3"]


def await_close(network: Network, lot: str) -> None:
    network.cli("ns", "closing", lot, "--follow")


def trim_all(network: Network, lot: str) -> None:
    network.cli("ns", "trim", lot, "--below", str(network.log(lot)[-1]["seq"] + 1))


@pytest.mark.parametrize("own", [{}, {"places": []}], ids=["in the group", "own places"])
def test_a_new_group_is_told_only_of_later_closes(network: Network, connect: Connect, own: Json) -> None:
    client = connect()
    trimmed_before, trimmed_after, shortened = lots = create_lots(network, *range(3))
    house = client.create("house")
    for lot, extend in zip(lots, ("1s", "1s", "1h"), strict=True):
        network.cli("ns", "set", lot, "--extend", extend)
        client.write(lot, b"bid")
        network.cli("ns", "set", lot, "--close-at", "1s")
    await_close(network, trimmed_before)
    await_close(network, trimmed_after)
    trim_all(network, trimmed_before)
    # The trim is all that dates the last bid, so the close is sure only one extension after it.
    await_close(network, trimmed_before)
    assert work(client, house, start="next", closes=True, **own)["notices"] == []
    client.send(op="leave")
    trim_all(network, trimmed_after)
    await_close(network, trimmed_after)
    network.cli("ns", "set", shortened, "--extend", "1s")
    taken = work(client, house, start="next", closes=True, **own)
    assert [notice["ns"] for notice in taken["notices"]] == [shortened]


def test_a_close_is_told_though_the_last_data_has_aged_out(network: Network, connect: Connect) -> None:
    client = connect()
    [lot], house = create_lots(network, 1), client.create("house")
    network.cli("ns", "set", lot, "--extend", "6s", "--close-at", "6s", "--max-age", "2s")
    work(client, house, count=1, follow=True, closes=True, skip_trimmed=True)
    last = client.write(lot, b"bid")["seq"]
    while not (closes := [one for one in take(client, 1)["notices"] if one["kind"] == "closed"]):
        pass
    assert [notice["seq"] for notice in closes] == [last]
    client.send(op="leave")

    # This one never sees the entry.
    options: Json = {"follow": True, "closes": True, "skip_trimmed": True}
    assert client.call("join", house, group="later", lease_ms=10_000, **options) == {}
    while not [one for one in take(client, 1)["notices"] if one["kind"] == "closed"]:
        pass


def test_the_first_run_after_a_recovery_tells_a_close_again(network: Network, connect: Connect) -> None:
    client = connect()
    [lot], house = create_lots(network, 1), client.create("house")
    client.call("close", lot)
    stored: dict[str, str] = {}

    def told(worker: Client) -> list[str]:
        taken = work(worker, house, closes=True, places=[*stored.values()])
        stored.update({cursor[:64]: cursor for cursor in taken["cursors"]})
        return [notice["ns"] for notice in taken["notices"]]

    assert told(client) == [lot]
    group = network.cli("pipe", "--app", house, "--group", "g", "--lag")[0]["group"]
    network.recover(network.back_up(lot, house, group))
    for ns in house, lot, group:
        network.cli("ns", "resume", ns)
    client = connect()
    assert [told(client), told(client)] == [[lot], []]


def test_a_limit_on_size_hides_no_close(network: Network, connect: Connect) -> None:
    client = connect()
    [lot], house = create_lots(network, 1), client.create("house")
    network.cli(
        "ns", "set", lot, "--extend", "1s", "--max-age", "7s", "--max-size", "1GB", "--close-at", "5s"
    )
    client.write(lot, b"bid")
    while network.log(lot):
        time.sleep(0.1)
    assert [notice["kind"] for notice in work(client, house, closes=True)["notices"]] == ["closed"]


@pytest.mark.parametrize("skips", [True, False])
def test_a_running_worker_outlasts_a_trim_of_the_catalog(
    network: Network, connect: Connect, skips: bool
) -> None:
    client = connect()
    _first, house = create_lots(network, "first"), client.create("house")
    work(client, house, count=1, follow=True, skip_trimmed=skips)
    client.process.send_signal(signal.SIGSTOP)
    # The restart empties the worker's connection.
    network.cli("dev", "stop")
    network.cli("dev", "--detach")
    _hidden, listed = create_lots(network, "hidden") + create_lots(network, "listed")
    floor = network.log(house)[-1]["seq"]
    network.cli("ns", "trim", house, "--below", str(floor))
    client.process.send_signal(signal.SIGCONT)
    taken = take(client, 1 + skips)
    assert taken["entries"] == [f"{listed}:1"]
    if skips:
        assert taken["notices"] == [{"kind": "missed", "ns": house, "first": floor - 1, "seq": floor - 1}]
    else:
        assert taken["failed"] == [house]
