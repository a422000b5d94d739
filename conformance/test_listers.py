"""An app's readers give a namespace only if an owner of the catalog has listed it."""

import json

import keelway

from rig import ALICE, OWNER, Client, Connect, Network
from test_apps import batches, create_lots
from test_starts import EITHER, bid, job


def market(client: Client) -> str:
    """A catalog in which Alice may list."""
    house = client.create("house")
    client.call("grant", house, keys=[ALICE.public], roles=["writer"])
    return house


def listing(ns: str) -> bytes:
    return json.dumps({"ns": ns}).encode()


def trim_all(network: Network, ns: str) -> None:
    network.cli("ns", "trim", ns, "--below", str(network.cli("ns", "show", ns)[0]["last_seq"] + 1))


@EITHER
def test_a_strangers_listing_lets_nothing_in_even_once_it_is_trimmed(
    network: Network, connect: Connect, in_group: bool
) -> None:
    client = connect()
    house, early, late = market(client), client.create("early"), client.create("late")
    run = job(client, house, in_group)
    client.write(house, listing(early), ALICE)
    [lot] = create_lots(network, 1)
    assert run() == ([f"{lot}:1"], [early])
    client.write(house, listing(late), ALICE)
    assert ([bid(client, lot)], sorted([early, late])) == run()
    if in_group:
        lag = client.call("lag", house, group="g")
        assert (lag["lag"], sorted(lag["failed"])) == (0, sorted([early, late]))
    trim_all(network, house)
    assert ([bid(client, lot)], []) == run()
    if in_group:
        assert client.call("lag", house, group="g") == {"lag": 0}
    client.write(house, listing(late))
    assert run() == ([f"{late}:1"], [])


@EITHER
def test_a_listing_from_before_a_creation_is_judged_after_its_trim(
    network: Network, connect: Connect, in_group: bool
) -> None:
    client = connect()
    house = market(client)
    with keelway.connect(network.urls[0], network.id) as offline:
        vase, payroll = offline.namespace("vase", ALICE.public), offline.namespace("payroll", OWNER.public)
    for ns, lister in (vase, OWNER), (payroll, ALICE):
        client.write(house, listing(ns), lister)
    run = job(client, house, in_group)
    assert run() == ([], [])
    trim_all(network, house)
    assert client.send(op="create", seed=ALICE.seed, name="vase")["ns"] == vase
    assert client.create("payroll") == payroll
    client.call("grant", vase, ALICE, keys=[OWNER.public], roles=["reader"])
    assert run() == ([f"{vase}:1", f"{vase}:2"], [])


@EITHER
def test_a_sellers_lot_is_reported_until_the_house_owns_and_lists_it(
    network: Network, connect: Connect, in_group: bool
) -> None:
    client = connect()
    house, vase = market(client), client.send(op="create", seed=ALICE.seed, name="vase")["ns"]
    gone = client.create("gone")
    run = job(client, house, in_group)
    client.call("grant", vase, ALICE, keys=[OWNER.public], roles=["admin"])
    for ns in vase, gone:
        client.write(house, listing(ns), ALICE)
    assert run() == ([], sorted([vase, gone]))
    network.cli("ns", "delete", gone)
    assert run() == ([], [vase])
    client.write(house, listing(vase))
    assert run() == ([f"{vase}:1", f"{vase}:2"], [])
    trim_all(network, house)
    assert ([bid(client, vase)], []) == run()


def test_a_follow_takes_up_a_foreign_lot_once_an_owner_lists_it(network: Network, connect: Connect) -> None:
    [lot], client = create_lots(network, 1), connect()
    house, news = market(client), client.create("news")
    network.cli("ns", "set", news, "--public")
    client.write(house, listing(news), ALICE)
    client.call("read_app", house, follow=True)
    first = batches(client, 1)
    assert first["entries"] == [f"{lot}:1"]
    failed = first["failed"]
    while failed != [news]:
        owed, taken = bid(client, lot), batches(client, 1)
        assert taken["entries"] == [owed]
        failed = taken["failed"]
    client.write(house, listing(news))
    assert batches(client, 2)["entries"] == [f"{news}:1", f"{news}:2"]
