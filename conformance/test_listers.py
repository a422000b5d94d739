"""An app's readers give a private namespace only if its lister has a say there, or may read it."""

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
    for ns in vase, payroll:
        client.write(house, listing(ns), ALICE)
    run = job(client, house, in_group)
    assert run() == ([], [])
    trim_all(network, house)
    assert client.send(op="create", seed=ALICE.seed, name="vase")["ns"] == vase
    assert client.create("payroll") == payroll
    client.call("grant", vase, ALICE, keys=[OWNER.public], roles=["reader"])
    assert run() == ([f"{vase}:1", f"{vase}:2"], [])


@EITHER
def test_a_lot_whose_lister_is_revoked_is_reported_even_once_its_listing_is_trimmed(
    network: Network, connect: Connect, in_group: bool
) -> None:
    client = connect()
    house, read, unread = market(client), client.create("read"), client.create("unread")
    run = job(client, house, in_group)
    for ns in read, unread:
        client.call("grant", ns, keys=[ALICE.public], roles=["admin"])
    client.write(house, listing(read), ALICE)
    assert run() == ([f"{read}:1", f"{read}:2"], [])
    client.write(house, listing(unread), ALICE)
    for ns in read, unread:
        bid(client, ns)
        network.cli("revoke", ns, ALICE.public)
    assert run() == ([], sorted([read, unread]))
    trim_all(network, house)
    assert run() == ([], sorted([read, unread]))
    if in_group:
        assert sorted(client.call("lag", house, group="g")["failed"]) == sorted([read, unread])
        assert client.call("seek", house, group="g", places=[f"{unread}:4"]) == {}
    client.write(house, listing(read))
    assert run() == ([f"{read}:3", f"{read}:4"], [] if in_group else [unread])


def test_a_follow_stops_where_the_lister_may_no_longer_read(network: Network, connect: Connect) -> None:
    [lot], client = create_lots(network, 1), connect()
    house, news = market(client), client.create("news")
    network.cli("ns", "set", news, "--public")
    client.write(house, listing(news), ALICE)
    client.call("read_app", house, follow=True)
    assert batches(client, 3)["entries"] == sorted([f"{lot}:1", f"{news}:1", f"{news}:2"])
    network.cli("ns", "set", news, "--public=false")
    secret, failed = bid(client, news), list[str]()
    while failed != [news]:
        owed, taken = bid(client, lot), batches(client, 1)
        assert taken["entries"] == [owed]
        failed = taken["failed"]
    client.write(house, listing(news))
    assert batches(client, 2)["entries"] == [f"{news}:3", secret]
