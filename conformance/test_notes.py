"""A consumer records what is its own, and guesses nothing from the places that it is handed."""

import time
from hashlib import sha256

from rig import ALICE, Connect, Network
from test_apps import LONG_LEASE_MS, batches, create_lots
from test_starts import EITHER, age_out, bid, job, trim


def test_jobs_that_share_their_cursors_each_get_just_their_own(network: Network, connect: Connect) -> None:
    [lot], client = create_lots(network, 1), connect()
    order = network.cli("ns", "create", "order", "--app", "shop")[0]["ns"]
    house, shop, payouts = (client.create(name) for name in ("house", "shop", "payouts"))
    places = [f"{payouts}:0"]

    def run(app: str) -> list[str]:
        client.call("read_app", app, resume="\n".join(places))
        taken = batches(client)
        places.extend(taken["cursors"])
        return [*taken["entries"], *taken["failed"]]

    for app, ns in (house, lot), (shop, order):
        assert run(app) == [f"{ns}:1"]
        network.cli("ns", "trim", app, "--below", "3")
        assert [bid(client, ns)] == run(app)
    assert [bid(client, lot)] == run(house)
    assert not any(place.startswith((house, shop)) for place in places), "a catalog's reader has its own"


def test_only_a_first_read_with_nothing_to_give_has_an_empty_batch(
    network: Network, connect: Connect
) -> None:
    client = connect()
    house = client.create("house")
    client.call("read_app", house)
    places, [lot] = batches(client)["cursors"], create_lots(network, 1)
    trim(network, lot)
    client.call("read_app", house, resume="\n".join(places))
    taken = batches(client)
    assert (taken["cursors"], taken["failed"]) == ([], [lot])


@EITHER
def test_a_catalog_that_has_lost_only_changes_fails_nobody(
    network: Network, connect: Connect, in_group: bool
) -> None:
    [lot], client = create_lots(network, 1), connect()
    house = client.create("house")
    run = job(client, house, in_group)
    run()
    age_out(network, house)
    assert ([bid(client, lot)], []) == run()


@EITHER
def test_a_lot_that_is_neither_listed_nor_readable_has_left(
    network: Network, connect: Connect, in_group: bool
) -> None:
    [lot], client = create_lots(network, 1), connect()
    house = client.create("house")
    run = job(client, house, in_group)
    run()
    network.cli("ns", "rotate", lot, ALICE.public)
    assert run() == ([], [lot])
    network.cli("ns", "trim", house, "--below", "3")
    assert run() == ([], [])
    if in_group:
        assert client.call("lag", house, group="g") == {"lag": 0}
        assert client.call("seek", house, group="g", places=[f"{client.create('other')}:0"]) == {
            "error": "refused"
        }


def test_a_recovery_hides_no_lost_lot_and_no_later_trim(network: Network, connect: Connect) -> None:
    [old], client = create_lots(network, "old"), connect()
    house = client.create("house")
    table: list[str] = []

    def book() -> list[str]:
        client.call("join", house, group="g", lease_ms=LONG_LEASE_MS, places=table)
        taken = batches(client)
        table.extend(taken["cursors"])
        return list(taken["failed"])

    book()
    group = network.cli("pipe", "--app", house, "--group", "g", "--lag")[0]["group"]
    backup, run = network.back_up(house, old, group), job(client, house, in_group=False)
    for _ in range(9):
        client.write(house, b"no listing")
    run()
    [lost] = create_lots(network, "lost")
    assert book() == []
    network.recover(backup)
    network.cli("ns", "resume", house, "--app")
    network.cli("ns", "resume", group)
    assert book() == [lost]
    create_lots(network, "unseen")
    trim(network, house)
    assert run() == ([f"{old}:2"], [house])


def test_a_copy_of_a_workers_place_is_no_start_and_a_seek_is_one(network: Network, connect: Connect) -> None:
    [sought], client = create_lots(network, "sought"), connect()
    house = client.create("house")
    client.call("open", sought)
    assert client.call("seek", house, group="g", places=[client.take(sought)["cursor"]]) == {}

    def work(*places: str) -> list[str]:
        client.call("join", house, group="g", lease_ms=LONG_LEASE_MS, places=places)
        return list(batches(client)["entries"])

    assert work() == []
    [new] = create_lots(network, "new")
    owed = sorted([bid(client, sought), f"{new}:1"])
    assert (work(), work(*owed), work()) == (owed, [], owed)


@EITHER
def test_a_lot_that_had_aged_out_under_0_5_0_goes_on(
    network: Network, connect: Connect, in_group: bool
) -> None:
    [lot, aged], client = create_lots(network, 1, 2), connect()
    house = client.create("house")
    client.call("open", lot)
    place = client.take(lot)["cursor"]
    bid(client, aged)
    age_out(network, aged)
    network.cli("ns", "set", aged, "--max-age", "1h")
    if in_group:
        client.call("seek", house, group="g", places=[place])
        client.call("join", house, group="g", lease_ms=LONG_LEASE_MS)
    else:
        client.call("read_app", house, resume=place)
    taken = batches(client)
    assert (taken["entries"], taken["failed"]) == ([f"{aged}:4"], [])


def test_a_later_read_finds_the_start_of_a_lot_that_was_down(network: Network, connect: Connect) -> None:
    [lot], client = create_lots(network, 1), connect()
    house, last = client.create("house"), bid(client, lot)
    began = network.cli("read", lot)[-1]["time"]
    time.sleep(0.1)
    new, note = bid(client, lot), sha256(f"keelway app {house} {lot}".encode()).hexdigest()

    def run(has_last: bool) -> list[str]:
        client.call("read_app", house, resume=f"{lot}:0\n{note}:{2 * began + has_last}:listed")
        taken = batches(client)
        return [*taken["entries"], *taken["failed"]]

    assert (run(False), run(True)) == ([new], [last, new])
    trim(network, lot)
    assert run(False) == [lot]


def test_a_follow_takes_up_a_lot_whose_deletion_is_lost(network: Network, connect: Connect) -> None:
    [lot, other], client = create_lots(network, 1, 2), connect()
    house = client.create("house")
    backup = network.back_up(house, lot, other)
    network.cli("ns", "delete", lot)
    client.call("read_app", house, follow=True)
    assert batches(client, 1)["entries"] == [f"{other}:1"]
    network.recover(backup)
    network.cli("ns", "resume", house, "--app")
    assert batches(client, 3)["entries"] == sorted([f"{lot}:1", f"{lot}:2", f"{other}:2"])
