"""Creation, grants, bans, invitations and handovers for a whole app."""

import json
import time
from typing import Any

import keelway

from rig import ALICE, BOB, OWNER, Client, Connect, Json, Key, Network, fate


class House:
    """An app of OWNER's."""

    def __init__(self, client: Client) -> None:
        self.client, self.catalog = client, client.create("house")

    def __call__(self, what: str, key: Key = OWNER, **values: Any) -> Json:
        return self.client.call("in_app", self.catalog, key, what=what, **values)

    def lot(self, name: str, **settings: Any) -> str:
        created = self("create", name=name)
        assert list(created) == ["ns"], created
        if settings:
            assert self.client.call("set", created["ns"], settings=settings)["outcome"] == "saved"
        return str(created["ns"])

    def bids(self, key: Key, *lots: str, **options: Any) -> list[str]:
        written = [self.client.write(lot, b"bid", key, **options) for lot in lots]
        return [one.get("reason") or one["outcome"] for one in written]


def test_grants_and_bans_hold_in_old_and_new_lots(connect: Connect, network: Network) -> None:
    house = House(connect())
    old = house.lot("old")
    assert house.bids(ALICE, old) == ["not_writer"]
    assert house("grant", keys=[ALICE.public, BOB.public]) == {}
    between = house.lot("between")
    assert house.bids(ALICE, old, between) == ["saved"] * 2
    assert house("revoke", keys=[ALICE.public]) == {}
    lots = old, between, house.lot("new")
    assert (house.bids(ALICE, *lots), house.bids(BOB, *lots)) == (["revoked"] * 3, ["saved"] * 3)

    before = [network.log(ns) for ns in (house.catalog, *lots)]
    assert [house("revoke", keys=[ALICE.public]), house("sync"), house.lot("old")] == [{}, {}, old]
    assert [network.log(ns) for ns in (house.catalog, *lots)] == before
    again = house("grant", keys=[ALICE.public])
    assert (fate(again), again["ns"]) == ("refused: names_revoked_key", house.catalog)


def test_a_plain_revocation_in_the_catalog_reaches_old_lots(connect: Connect) -> None:
    house = House(connect())
    lot = house.lot("lot", open=True)
    house.client.call("revoke", house.catalog, keys=[ALICE.public])
    assert house.bids(ALICE, lot) == ["revoked"]
    assert house("sync") == {}


def test_a_ban_names_the_lot_that_it_misses_and_reaches_the_others(connect: Connect) -> None:
    house = House(client := connect())
    first = house.lot("first", open=True)
    foreign = client.send(op="create", seed=BOB.seed, name="foreign")["ns"]
    client.call("grant", house.catalog, keys=[BOB.public])
    client.write(house.catalog, json.dumps({"ns": foreign, "name": "foreign"}).encode(), BOB)
    last = house.lot("last", open=True)
    banned = house("revoke", keys=[ALICE.public])
    assert (fate(banned), banned["ns"]) == ("not_yet: not_entitled", foreign)
    assert house.bids(ALICE, first, last) == ["revoked"] * 2


def test_a_ban_in_a_trimmed_catalog_reaches_the_rest_and_fails(connect: Connect, network: Network) -> None:
    house = House(connect())
    house.lot("gone")
    kept = house.lot("kept", open=True)
    network.cli("ns", "trim", "house", "--below", "3")
    assert house("revoke", keys=[ALICE.public]) == {"error": "trimmed"}
    assert house.bids(ALICE, kept) == ["revoked"]


def test_only_an_owner_creates(connect: Connect, network: Network) -> None:
    house = House(client := connect())
    client.call("grant", house.catalog, keys=[BOB.public], roles=["admin"])
    refused = house("create", BOB, name="lot")
    assert (fate(refused), refused["ns"]) == ("not_yet: not_entitled", house.catalog)
    assert client.read(keelway.namespace_id(network.id, BOB.public, "lot"), BOB) == "no_namespace"


def test_guests_fall_with_their_inviter(connect: Connect) -> None:
    house = House(connect())
    lots = house.lot("one"), house.lot("two")
    assert house("grant", keys=[ALICE.public], roles=["inviter"]) == {}
    invitation = house("invite", ALICE, guest=BOB.public, expires=int(time.time() + 600) * 1000)["text"]
    assert house.bids(BOB, *lots, invitation=invitation) == ["saved"] * 2
    assert house("revoke", keys=[ALICE.public], grants_fall=True) == {}
    assert house.bids(BOB, *lots) == ["not_writer"] * 2


def test_a_rotation_and_a_recovery_take_every_lot(connect: Connect, network: Network) -> None:
    house = House(connect())
    everything = house.catalog, house.lot("one"), house.lot("two")
    network.cli("ns", "set", "house", "--recovery", BOB.public)
    assert house("sync") == {}
    for what, signer, heir, former in ("recover", BOB, BOB, OWNER), ("rotate", BOB, ALICE, BOB):
        assert [house(what, signer, keys=[heir.public]) for _ in range(2)] == [{}, {}]
        assert house.bids(heir, *everything) == ["saved"] * 3
        assert house.bids(former, *everything) == ["not_writer"] * 3
