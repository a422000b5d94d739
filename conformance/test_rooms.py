"""Limits on writers, the soft close, and rights for a whole app."""

import time

from rig import ALICE, BOB, OWNER, Connect, Network, fate

HOUR_MS = 3_600_000


def in_an_hour() -> int:
    return round(time.time()) * 1000 + HOUR_MS


def test_a_write_over_a_limit_is_not_yet_until_the_limit_is_lifted(connect: Connect) -> None:
    client = connect()
    ns = client.create()
    limits = {
        "max_payload": 4,
        "writes_per_key": {"amount": 3, "per_ms": HOUR_MS},
        "bytes_per_key": {"amount": 6, "per_ms": HOUR_MS},
    }
    assert fate(client.call("set", ns, settings=limits)) == 2
    fates = [fate(client.write(ns, data)) for data in (b"12345", b"1234", b"123", b"1", b"", b"")]
    assert fates == ["not_yet: over_size", 3, "not_yet: over_rate", 4, 5, "not_yet: over_rate"]
    assert fate(client.call("set", ns, settings=dict.fromkeys(limits))) == 6
    assert fate(client.write(ns, b"12345")) == 7


def test_a_bid_extends_the_close_and_a_watcher_learns_of_it(network: Network, connect: Connect) -> None:
    client = connect()
    ns, soon = client.create(), in_an_hour()
    rules = {"close_at": soon, "extend_ms": 2 * HOUR_MS, "close_by": soon + 2 * HOUR_MS}
    assert fate(client.call("set", ns, settings=rules)) == 2
    assert client.call("closing", ns, to_the_end=False) == {"closes_at": soon, "closed": False}
    assert fate(client.write(ns, b"bid")) == 3
    bid = network.log(ns)[2]["time"]
    assert client.call("closing", ns, to_the_end=False) == {"closes_at": bid + 2 * HOUR_MS, "closed": False}
    assert fate(client.call("set", ns, settings={"close_at": soon - HOUR_MS, "extend_ms": 2000})) == 4
    assert client.call("closing", ns, to_the_end=True) == {"closes_at": bid + 2000, "closed": True}
    assert fate(client.write(ns, b"late")) == "refused: closed"
    assert fate(client.call("set", ns, settings=rules)) == "refused: closed"


def test_an_apps_rights_reach_its_namespaces_whoever_creates_them(network: Network, connect: Connect) -> None:
    client = connect()
    app = client.create("house")
    early = client.call("app_create", app, name="early")["ns"]
    client.call("app_grant", app, keys=[ALICE.public], role="inviter")
    invitation = client.call("app_invite", app, ALICE, guest=BOB.public, expires=in_an_hour())["text"]
    lots = [early, client.call("app_create", app, name="late")["ns"]]
    lots.append(network.cli("ns", "create", "by command", "--app", app)[0]["ns"])
    assert [fate(client.write(ns, b"bid", BOB, invitation=invitation)) for ns in lots] == [4, 4, 4]
    assert fate(client.write(app, b"bid", BOB, invitation=invitation)) == "not_yet: not_entitled"

    client.call("app_revoke", app, keys=[BOB.public])
    lots += [client.call("app_create", app, name=name)["ns"] for name in ("last", "by command")]
    assert {fate(client.write(ns, b"bid", BOB, invitation=invitation)) for ns in lots} == {"refused: revoked"}
    assert [len(network.log(ns)) for ns in lots] == [5, 5, 5, 4, 5]
    assert len(network.cli("app", "list", app)) == 4


def test_a_catalogs_former_owner_neither_invites_nor_bans(network: Network, connect: Connect) -> None:
    client = connect()
    app = client.create("house")
    network.cli("invite", "--app", app, BOB.printed)
    client.call("app_grant", app, keys=[BOB.public], role="writer")
    client.call("grant", app, keys=[OWNER.public], roles=["inviter"])
    network.cli("ns", "rotate", app, ALICE.printed)
    for op in "grant", "revoke":
        assert client.call(op, app, keys=[BOB.public])["outcome"] == "saved"
    late = client.call("app_create", app, ALICE, name="late")["ns"]
    assert [fate(client.write(late, b"bid", key)) for key in (OWNER, BOB)] == ["not_yet: not_writer", 4]


def test_a_close_or_a_deletion_is_the_closing_time(network: Network, connect: Connect) -> None:
    client = connect()
    for end in "close", "delete":
        ns, later = client.create(end), in_an_hour()
        client.call("close_at", ns, time=later)
        network.cli("ns", end, ns)
        state = client.call("closing", ns, to_the_end=False)
        assert (state["closed"], state["closes_at"] < later) == (True, True)
