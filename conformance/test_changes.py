"""A change of policy has one ID and one outcome, however many entries it takes and whoever repeats it."""

import subprocess
import time

import keelway
import pytest

from rig import ADAPTERS, ALICE, BOB, Connect, Network, crowd, fate

DAY_S = 86_400
NOT_SO_FAR = 5


def test_a_long_change_is_saved_only_as_a_whole(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create()
    keys = [*crowd(), BOB.public]
    (network.home / "keys/alice.key").write_text(ALICE.seed)
    network.cli("grant", ns, ALICE.public, BOB.public, "--role", "admin")

    # An admin may not revoke an admin, so only the first entry lands.
    half = client.call("revoke", ns, ALICE, keys=keys)
    assert fate(half) == "not_yet: not_entitled"
    assert len(network.log(ns)) == 3
    with pytest.raises(subprocess.CalledProcessError) as asked:
        network.cli("fate", ns, "--id", half["id"], "--key", "alice")
    assert asked.value.returncode == NOT_SO_FAR
    for language in ADAPTERS:
        again = connect(language=language).call("revoke", ns, ALICE, keys=keys, id=half["id"])
        assert (fate(again), len(network.log(ns))) == ("not_yet: not_entitled", 3)


def test_a_long_change_is_saved_once_by_all_clients(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create()
    keys = [*crowd(), BOB.public]
    first = client.call("grant", ns, keys=keys, id="bidders")
    assert fate(first) == network.cli("fate", ns, "--id", "bidders")[0]["seq"] == 3
    for other in (connect(language=language) for language in ADAPTERS):
        assert [fate(other.call("grant", ns, keys=keys, id=id)) for id in ("bidders", first["id"])] == [3, 3]
    assert fate(client.call("grant", ns, keys=[ALICE.public, *keys[1:]], id="bidders")) == "refused: conflict"

    assert fate(client.write(ns, b"bid", id="taken")) == 4
    assert fate(client.call("grant", ns, keys=keys, id="taken")) == "refused: conflict"
    assert fate(client.call("grant", ns, keys=keys[-1:], id="short")) == 5
    assert fate(client.call("grant", ns, keys=keys, id="short")) == "refused: conflict"
    assert len(network.log(ns)) == 5


def test_a_closing_time_that_is_long_past_is_saved_only_if_it_was(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create()
    assert fate(client.call("close_at", ns, time=1000, id="closing")) == "refused: closing_time_past"
    closing = int(time.time()) - DAY_S + 10
    assert fate(client.call("close_at", ns, time=closing * 1000, id="closing")) == 2
    time.sleep(max(0, closing + DAY_S + 1 - time.time()))
    assert fate(client.call("close_at", ns, time=closing * 1000, id="closing")) == 2
    assert len(network.log(ns)) == 2


def test_the_command_line_retries_a_change_whose_list_repeats_a_key(
    network: Network, connect: Connect
) -> None:
    client = connect()
    ns = client.create()
    keys = [ALICE.public, BOB.public, ALICE.public]
    first = client.call("grant", ns, keys=keys)
    assert network.cli("grant", ns, *keys, "--id", first["id"])[0]["seq"] == fate(first) == 2
    assert fate(client.call("grant", ns, keys=keys[:2], id=first["id"])) == 2


def test_settings_are_one_entry_that_leaves_the_other_fields(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create()
    closing = (int(time.time()) + DAY_S) * 1000
    settings = {
        "public": True,
        "close_at": closing,
        "max_age_ms": 3_600_000,
        "max_bytes": 10**9,
        "members": 5,
    }
    first = client.call("set", ns, settings=settings, id="terms")
    assert fate(first) == 2
    assert fate(client.call("set", ns, settings={"max_age_ms": None})) == 3
    assert fate(client.call("set", ns, settings={"open": True}, id="alone")) == 4

    # Every client spells a change alike, so each can repeat another's.
    for other in (connect(language=language) for language in ADAPTERS):
        assert fate(other.call("set", ns, settings=settings, id="terms")) == 2
        assert fate(other.call("set", ns, settings={"open": True}, id="alone")) == 4
    assert network.cli("ns", "set", ns, "--open", "--id", "alone")[0]["seq"] == 4
    policy = network.cli("ns", "policy", ns)[0]
    fields = ("public", "open", "max_age_ms", "max_bytes", "members", "last_seq")
    assert [policy[name] for name in fields] == [True, True, None, 10**9, 5, 4]
    assert [entry["kind"] for entry in network.cli("read", ns)] == ["create", "set", "set", "set_open"]


def test_a_change_that_fails_in_one_part_sets_nothing(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create()
    assert fate(client.call("grant", ns, keys=[ALICE.public], roles=["admin", "reader"])) == 2
    assert network.cli("read", ns)[1]["roles"] == ["reader", "admin"]

    # An admin may ask for members and grant a writer, but not make a namespace public or grant an admin.
    beyond = [
        client.call("set", ns, ALICE, settings={"members": 3, "public": True}),
        client.call("grant", ns, ALICE, keys=[BOB.public], roles=["writer", "admin"]),
    ]
    assert [fate(answer) for answer in beyond] == ["not_yet: not_entitled"] * 2
    assert (
        fate(client.call("set", ns, settings={"public": True, "close_at": 1000}))
        == "refused: closing_time_past"
    )
    assert fate(client.call("set", ns, settings={"public": True, "members": 4})) == "refused: malformed"
    for other in (connect(language=language) for language in ADAPTERS if language != "python"):
        for nothing in {"max_age_ms": 0}, {"max_bytes": 0}:
            assert fate(other.call("set", ns, settings=nothing)) == "refused: malformed"
    assert fate(client.call("close", ns)) == 3
    assert fate(client.call("set", ns, settings={"public": True, "close_at": None})) == "refused: closed"
    policy = network.cli("ns", "policy", ns)[0]
    assert [policy[name] for name in ("public", "members", "last_seq")] == [False, None, 3]


def test_a_printed_key_is_the_same_key_as_its_digits(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create()
    alice, bob = ALICE.printed, BOB.printed
    assert (keelway.print_key(ALICE.public), keelway.parse_key(bob)) == (alice, BOB.public)
    assert fate(client.call("grant", ns, keys=[alice, ALICE.public], id="alice")) == 2
    assert network.cli("grant", ns, alice.upper(), "--id", "alice")[0]["seq"] == 2
    assert network.cli("read", ns)[1]["keys"] == [ALICE.public]
    invitation = client.call("invite", ns, guest=bob, expires=(int(time.time()) + 600) * 1000)["text"]
    assert fate(client.write(ns, b"bid", BOB, invitation=invitation)) == 3
    assert fate(client.call("revoke", ns, keys=[alice])) == 4
    assert fate(client.write(ns, b"bid", ALICE)) == "refused: revoked"
