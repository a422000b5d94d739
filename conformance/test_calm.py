"""With no faults, every client gives the same answers, and takes what the others made."""

import time

from rig import ADAPTERS, ALICE, BOB, Connect, Network, fate, numbered

MIB = 1 << 20


def test_outcomes(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create("vente aux enchères 競売")
    assert (
        ns
        == client.create("vente aux enchères 競売")
        == network.cli("ns", "create", "vente aux enchères 競売")[0]["ns"]
    )
    assert fate(client.write("ab" * 32, b"lost")) == "not_yet: no_namespace"

    payloads = [b"", bytes(range(256)), b"\xef\xbb\xbf<b>\r\n", b"x" * MIB]
    assert [fate(client.write(ns, payload)) for payload in payloads] == [2, 3, 4, 5]
    assert fate(client.write(ns, b"x" * (MIB + 1))) == "refused: too_large"

    assert fate(client.write(ns, b"named", id="order 1")) == 6
    assert fate(client.write(ns, b"named", id="order 1")) == 6
    assert fate(client.write(ns, b"other", id="order 1")) == "refused: conflict"
    assert fate(client.write(ns, b"late", expect_seq=6)) == "refused: seq_passed"
    assert fate(client.write(ns, b"early", expect_seq=99)) == "not_yet: seq_ahead"

    turned_away = client.write(ns, b"alice", ALICE)
    assert fate(turned_away) == "not_yet: not_writer"
    assert fate(client.call("grant", ns, keys=[ALICE.public])) == 7
    assert fate(client.write(ns, b"alice", ALICE, id=turned_away["id"])) == 8
    assert fate(client.call("revoke", ns, keys=[ALICE.public])) == 9
    assert fate(client.write(ns, b"again", ALICE)) == "refused: revoked"
    assert fate(client.call("close", ns)) == 10
    assert fate(client.write(ns, b"closed")) == "refused: closed"
    assert fate(client.write(ns, b"alice", ALICE, id=turned_away["id"])) == 8

    assert network.payloads(ns) == [*payloads, b"named", b"alice"]
    assert client.read(ns) == network.log(ns)


def test_a_writer_stops_at_its_first_failure(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create()
    client.call("append", ns, data=[*numbered(0, 3), b"x" * (MIB + 1), *numbered(3, 6)])
    assert client.flush() == [2, 3, 4, None, None, None, None]
    assert network.payloads(ns) == numbered(0, 3)


def test_reading(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create()
    client.call("append", ns, data=[payload.ljust(10_000) for payload in numbered(0, 299)])
    assert client.flush() == list(range(2, 301))
    log = network.log(ns)
    assert client.read(ns) == log
    assert client.read(ns, start=7, to=250) == log[6:250]
    assert client.read(ns, start="last") == log[-1:]
    assert client.read(ns, start="next") == client.read(ns, start=400) == []
    assert client.read(ns, resume=f"{ns}:7:{'00' * 32}") == "proof_failed"
    assert client.read(ns, None) == client.read(ns, BOB) == "not_reader"
    assert client.read("ab" * 32) == client.read("ab" * 32, follow=True) == "no_namespace"
    past_the_end = f"{ns}:301:{'00' * 32}"
    assert client.read(ns, resume=past_the_end) == "proof_failed"
    assert client.read(ns, resume=past_the_end, follow=True) == "proof_failed"

    network.cli("ns", "set", ns, "--public")
    assert client.read(ns, None, to=3) == log[:3]
    network.cli("ns", "trim", ns, "--below", "100")
    assert client.read(ns) == "trimmed"
    assert client.read(ns, start=100, to=300) == client.read(ns, start="earliest", to=300) == log[99:]
    network.cli("ns", "delete", ns)
    assert client.read(ns) == "deleted"


def test_what_one_client_makes_serves_every_other(network: Network, connect: Connect) -> None:
    client = connect()
    others = [connect(network.urls[::-1], language=language) for language in ADAPTERS]
    ns = client.create()
    expires = round(time.time() + 600) * 1000
    invitation = client.call("invite", ns, guest=ALICE.public, expires=expires)["text"]
    token = client.call("token", ns, ALICE, expires=expires)["text"]
    automatic, named = client.write(ns, b"automatic"), client.write(ns, b"named", id="order 1")
    client.call("open", ns)
    cursor = client.take(ns, 2)["cursor"]

    for seq, other in enumerate(others, 4):
        assert fate(other.write(ns, b"automatic", id=automatic["id"])) == 2
        assert fate(other.write(ns, b"named", id="order 1")) == 3
        assert fate(other.write(ns, b"named", id=named["id"])) == 3
        assert fate(other.write(ns, b"stolen", BOB, invitation=invitation)) == "refused: bad_signature"
        assert fate(other.write(ns, b"guest", ALICE, invitation=invitation)) == seq
        assert other.read(ns, None, token=token, resume=cursor) == network.log(ns)[2:]

    receipt = network.home / "receipt"
    receipt.write_bytes(bytes.fromhex(named["receipt"]))
    assert network.cli("verify", str(receipt), "--network", network.id)[0]["seq"] == 3


def test_names_that_one_writer_ordered_are_read_and_verified_by_all(
    network: Network, connect: Connect
) -> None:
    client, writer = connect(), connect(language="typescript")
    ns = client.create()
    names, payloads = ["a", "b", "c", "d"], numbered(0, 4)
    assert fate(client.write(ns, payloads[1], id="b")) == 2
    writer.call("append", ns, data=payloads, ids=names)
    assert writer.flush() == [3, 2, 4, 5]
    assert client.read(ns) == network.log(ns)
    assert fate(client.write(ns, payloads[3], id="d")) == 5
    export = str(network.home / f"{ns}.export")
    network.cli("export", ns, "--out", export)
    network.cli("verify", export)
