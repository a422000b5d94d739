"""Roles that are taken back, and given again."""

import json
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

import keelway

from gateways import Liar
from rig import ALICE, BOB, OWNER, Connect, Key, Network, crowd, fate
from test_app_rights import House

DECLINED, WITHDRAWN = b"\3", b"\1\x16"
NOT_WRITER = "not_yet: not_writer"


def test_a_key_leaves_and_comes_back(connect: Connect) -> None:
    client, guest = connect(), connect()
    ns = client.create()
    invitation = client.call("invite", ns, guest=ALICE.public, expires=2**47)["text"]
    assert fate(guest.write(ns, b"hello", ALICE, invitation=invitation)) == 2
    guest.call("open", ns, ALICE, follow=True, start="next")
    assert fate(guest.call("give_up", ns, ALICE)) == "not_yet: no_withdrawals"
    assert fate(client.call("set", ns, settings={"withdrawals": True})) == 3
    assert [fate(guest.call("give_up", ns, ALICE)) for _ in range(2)] == [4, "not_yet: not_entitled"]
    assert [entry["seq"] for entry in guest.take(ns, 1)["entries"]] == [3]
    assert guest.take(ns, 1) == {"error": "not_reader"}
    assert fate(guest.write(ns, b"gone", ALICE)) == NOT_WRITER
    assert fate(guest.write(ns, b"gone", ALICE, invitation=invitation)) == "not_yet: withdrawn"

    assert [fate(client.call("grant", ns, keys=[ALICE.public], id="back")) for _ in range(2)] == [5, 5]
    assert fate(guest.write(ns, b"back", ALICE, invitation=invitation)) == 6
    assert guest.read(ns, ALICE) == "not_reader"
    assert fate(client.call("withdraw", ns, keys=[ALICE.public])) == 7
    assert fate(client.call("grant", ns, keys=[ALICE.public], id="back")) == 5
    assert fate(guest.write(ns, b"gone", ALICE)) == NOT_WRITER
    assert client.call("policy", ns)["kinds"][2:] == ["set", "withdraw", "grant", "withdraw"]


def test_a_demoted_admin_writes_on_and_its_grants_stand(connect: Connect) -> None:
    client = connect()
    ns = client.create()
    client.call("grant", ns, keys=[ALICE.public], roles=["writer", "admin"])
    client.call("grant", ns, ALICE, keys=[BOB.public])
    assert fate(client.call("withdraw", ns, keys=[ALICE.public], roles=["admin"])) == 4
    assert [fate(client.write(ns, b"bid", key)) for key in (ALICE, BOB)] == [5, 6]
    assert fate(client.call("withdraw", ns, ALICE, keys=[BOB.public])) == "not_yet: not_entitled"
    assert fate(client.call("revoke", ns, keys=[ALICE.public])) == 7
    assert (
        fate(client.call("grant", ns, keys=[ALICE.public], roles=["admin"])) == "refused: names_revoked_key"
    )


def test_a_long_list_is_withdrawn_and_granted_again(
    network: Network, connect: Connect, tmp_path: Path
) -> None:
    client = connect()
    ns, keys = client.create(), [ALICE.public, *crowd(), BOB.public]
    for last, op in (3, "grant"), (5, "withdraw"), (7, "grant"):
        assert fate(client.call(op, ns, keys=keys)) == last
    assert [fate(client.write(ns, b"bid", key)) for key in (ALICE, BOB)] == [8, 9]
    assert fate(client.call("withdraw", ns, keys=[BOB.public])) == 10
    network.cli("ns", "trim", ns, "--below", "10")
    network.cli("export", ns, "--out", str(tmp_path / "export"))
    assert network.cli("verify", str(tmp_path / "export"))[0]["last_seq"] == 11
    assert fate(client.write(ns, b"bid", BOB)) == NOT_WRITER


def test_a_gateway_cannot_keep_a_grant_for_a_later_withdrawal(network: Network, connect: Connect) -> None:
    kept: list[bytes] = []

    def keep(message: bytes) -> None:
        if ALICE.public in message.hex():
            kept.append(message[message.index(bytes.fromhex(ns)) :])

    def down(message: bytes) -> bytes:
        is_it = message.startswith(DECLINED) and message[9:11] == WITHDRAWN
        return message[:11] + (2**40).to_bytes(8, "little") + message[19:] if is_it else message

    honest = connect()
    ns = honest.create()
    assert fate(honest.call("withdraw", ns, keys=[ALICE.public])) == 2
    lied_to = connect([Liar(network.urls[0], down=down, answer=keep).url])
    assert fate(lied_to.call("grant", ns, keys=[ALICE.public])) == 3
    # After the namespace and an automatic ID comes the order: `Since`, its era and its number.
    assert kept[-1][49:62] == b"\3" + bytes(4) + (2).to_bytes(8, "little")
    assert fate(honest.call("withdraw", ns, keys=[ALICE.public])) == 4
    for write in kept:
        connection = HTTPConnection(urlsplit(network.urls[0]).netloc)
        connection.request("POST", f"/v1/ns/{ns}/writes", write, {"Content-Type": "application/octet-stream"})
        assert json.load(connection.getresponse())["seq"] == 3
    assert fate(honest.write(ns, b"bid", ALICE)) == NOT_WRITER


def test_an_app_takes_a_role_back_in_old_and_new_lots(network: Network, connect: Connect) -> None:
    house = House(client := connect())
    lots = [house.lot("old")]
    assert house("grant", keys=[OWNER.public], roles=["inviter"]) == {}
    invitation = house("invite", guest=BOB.public, expires=2**47)["text"]
    for turn in range(2):
        assert house("grant", keys=[ALICE.public], roles=["reader", "writer"]) == {}
        lots.append(house.lot(f"granted {turn}"))
        assert set(house.bids(ALICE, *lots)) == {"saved"}
        assert house("withdraw", keys=[ALICE.public, BOB.public], roles=["writer"]) == {}
        lots.append(house.lot(f"withdrawn {turn}"))
        assert set(house.bids(ALICE, *lots)) == {"not_writer"}
        assert set(house.bids(BOB, *lots, invitation=invitation)) == {"withdrawn"}
        assert all(client.read(lot, ALICE) != "not_reader" for lot in lots)

    # What one lot has changed since then stays as it is.
    client.call("grant", lots[0], keys=[BOB.public])
    client.call("withdraw", lots[1], keys=[ALICE.public])
    before = [network.log(ns) for ns in (house.catalog, *lots)]
    assert house("sync") == {}
    assert [network.log(ns) for ns in (house.catalog, *lots)] == before
    assert house("withdraw", keys=[BOB.public]) == {}
    assert house.bids(BOB, lots[0]) == ["not_writer"]


def test_a_lost_leave_of_a_catalog_is_not_repeated_for_its_app(network: Network, connect: Connect) -> None:
    client = connect()
    house = House(client)
    assert house("grant", keys=[ALICE.public], roles=["writer"]) == {}
    lot = house.lot("lot")
    client.call("grant", house.catalog, keys=[ALICE.public])
    client.call("set", house.catalog, settings={"withdrawals": True})
    early = network.back_up(house.catalog)
    assert client.call("give_up", house.catalog, ALICE)["outcome"] == "saved"
    late = network.back_up(house.catalog)
    network.recover(early)
    for name in "plan", "plan.seed":
        early.with_name(name).unlink()
    client.call("resume", house.catalog, open=True)
    network.recover(network.back_up(house.catalog), late)
    for ns in house.catalog, lot:
        client.call("resume", ns, open=True)
    assert fate(client.write(house.catalog, b"bid", ALICE)) == NOT_WRITER
    assert house("sync") == {}
    assert client.write(lot, b"bid", ALICE)["outcome"] == "saved"


def key_of(number: int) -> Key:
    seed = bytes([0x70 + number]) * 32
    key = keelway.Key.from_seed(seed)
    return Key(seed.hex(), key.public, key.printed)


def test_a_lost_revocation_in_a_catalog_counts_for_its_app_only_as_it_did(
    network: Network, connect: Connect
) -> None:
    client = connect()
    house = House(client)
    host, inviter, admin, guest, banned, officer, cheat = map(key_of, range(1, 8))
    lot = house.lot("lot", open=True)
    assert house("grant", keys=[inviter.public], roles=["inviter"]) == {}
    assert house("grant", keys=[officer.public], roles=["admin"]) == {}
    client.call("grant", house.catalog, keys=[host.public, inviter.public], roles=["inviter"])
    client.call("grant", house.catalog, keys=[admin.public], roles=["admin"])
    revocations = [(host, guest), (inviter, banned), (admin, officer), (host, cheat), (OWNER, cheat)]
    for signer, key in (host, guest), (inviter, banned), (host, cheat):
        assert client.call("grant", house.catalog, signer, keys=[key.public])["outcome"] == "saved"
    early = network.back_up(house.catalog)
    for signer, key in revocations:
        client.call("revoke", house.catalog, signer, keys=[key.public])
    late = network.back_up(house.catalog)
    network.recover(early)
    for name in "plan", "plan.seed":
        early.with_name(name).unlink()
    client.call("resume", house.catalog, open=True)
    network.recover(network.back_up(house.catalog), late)
    for ns in house.catalog, lot:
        client.call("resume", ns, open=True)
    assert house("sync") == {}
    fates = [house.bids(key, house.catalog, lot) for key in (guest, officer, banned, cheat)]
    assert fates == [["revoked", "saved"]] * 2 + [["revoked", "revoked"]] * 2


def test_a_resumption_repeats_a_lost_withdrawal_once(network: Network, connect: Connect) -> None:
    def recover(*backups: Path) -> None:
        network.recover(*backups)
        for name in "plan", "plan.seed":
            backups[0].with_name(name).unlink()

    client = connect()
    ns = client.create()
    client.call("grant", ns, keys=[ALICE.public])
    early = network.back_up(ns)
    client.call("set", ns, settings={"withdrawals": True})
    assert fate(client.call("give_up", ns, ALICE)) == 4
    late = network.back_up(ns)
    recover(early)
    assert fate(client.call("resume", ns, open=True)) == 3

    recover(network.back_up(ns), late)
    assert fate(client.call("resume", ns, open=True)) == 7
    assert [entry["kind"] for entry in network.log(ns)[3:]] == ["resume", "set", "withdraw", "resume"]
    assert fate(client.write(ns, b"bid", ALICE)) == NOT_WRITER
    assert fate(client.call("grant", ns, keys=[ALICE.public])) == 8

    recover(network.back_up(ns), late)
    assert fate(client.call("resume", ns, open=True)) == 9
    assert fate(client.write(ns, b"bid", ALICE)) == 10
