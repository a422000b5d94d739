"""Before a recovered namespace opens, its log says all that its copies were known to have taken away."""

import os
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import keelway
import pytest

from rig import ALICE, BINARY, BOB, OWNER, Client, Connect, Network, fate
from test_app_rights import House


def resume(client: Client, ns: str, *, open: bool = True) -> int | str:
    return fate(client.call("resume", ns, open=open))


def recover(network: Network, *backups: Path) -> None:
    network.recover(*backups)
    for name in "plan", "plan.seed":
        backups[0].with_name(name).unlink()


def back_up_with_bad_bytes(network: Network, payload: bytes) -> Path:
    """A backup of a stopped node, on which each entry with this payload is damaged."""
    folder, backup = network.home / "dev/node1", network.home / "damaged.kwb"
    network.cli("dev", "stop")
    for segment in folder.glob("data/journal/*.segment"):
        segment.write_bytes(segment.read_bytes().replace(payload, payload.swapcase()))
    arguments = ["node", "backup", backup, "--config", folder / "node.toml", "--home", network.home]
    assert subprocess.run([BINARY, *map(str, arguments)], check=False).returncode == 1
    return backup


def test_a_lost_deletion_is_repeated_unless_the_namespace_has_been_used_since(
    network: Network, connect: Connect
) -> None:
    client = connect()
    spaces = idle, written, opened = [client.create(name) for name in ("idle", "written", "opened")]
    early = network.back_up(*spaces)
    for ns in spaces:
        network.cli("ns", "delete", ns)
    late = network.home / "late.kwb"
    config = str(network.home / "dev/node1/node.toml")
    # A deleted namespace has one entry left to count, so a later one shows that the node has caught up.
    marker = client.create("marker")
    assert fate(client.write(marker, b"<the last write>")) == 2
    while not (late.exists() and b"<the last write>" in late.read_bytes()):
        network.cli("node", "backup", str(late), "--config", config, "--replace")
    recover(network, early)
    assert [resume(client, ns, open=ns == opened) for ns in spaces] == [2, 2, 2]
    assert fate(client.write(written, b"new")) == 3

    recover(network, network.back_up(*spaces), late)
    assert [resume(client, ns) for ns in spaces] == ["refused: deleted", 4, 3]
    assert resume(client, idle) == "refused: deleted"
    assert [fate(client.write(ns, b"bid")) for ns in spaces] == ["refused: deleted", 5, 4]


def test_a_trim_and_a_ban_behind_a_bad_byte_are_repeated(network: Network, connect: Connect) -> None:
    client = connect()
    trimmed, new = client.create("trimmed"), client.create("new")
    for payload in [b"old"] * 5 + [b"<rotten>"]:
        client.write(trimmed, payload)
    client.write(new, b"<rotten>")
    network.cli("ns", "trim", trimmed, "--below", "4")
    assert fate(client.call("revoke", new, keys=[ALICE.public])) == 3
    backup, config = str(network.home / "now.kwb"), str(network.home / "dev/node1/node.toml")
    # The node has dropped the trimmed entries once its backup counts just the others.
    kept = network.cli("ns", "show", network.id)[0]["last_seq"] + 5 + 3
    while network.cli("node", "backup", backup, "--config", config, "--replace")[0]["entries"] != kept:
        pass
    recover(network, back_up_with_bad_bytes(network, b"<rotten>"))

    assert resume(client, trimmed) == 9
    export = str(network.home / "trimmed.export")
    network.cli("export", trimmed, "--out", export)
    network.cli("verify", export)
    assert [entry["seq"] for entry in network.cli("read", trimmed, "--from", "4")] == [4, 5, 6, 7, 8, 9]

    # Only its creation is left, so creating it again resumes it.
    assert client.send(op="create", seed=OWNER.seed, name="new", accept_era=1)["ns"] == new
    assert [fate(client.write(new, b"bid", key)) for key in (ALICE, OWNER)] == ["refused: revoked", 5]


def test_a_namespace_that_was_closed_to_strangers_stays_so(network: Network, connect: Connect) -> None:
    client = connect()
    spaces = barred, chosen = [client.create(name) for name in ("barred", "chosen")]
    for ns in spaces:
        client.call("set", ns, settings={"public": True, "open": True})
        client.write(ns, b"<rotten>")
        assert fate(client.call("set", ns, settings={"public": False, "open": False})) == 4
    network.back_up(*spaces)
    recover(network, back_up_with_bad_bytes(network, b"<rotten>"))
    assert resume(client, chosen, open=False) == 5
    assert client.read(chosen, ALICE) == "frozen"
    assert fate(client.call("set", chosen, settings={"open": True})) == 6

    assert [resume(client, ns) for ns in spaces] == [6, 7]
    assert [client.read(ns, ALICE) for ns in spaces] == ["not_reader"] * 2
    assert [fate(client.write(ns, b"bid", ALICE)) for ns in (barred, chosen)] == ["not_yet: not_writer", 8]


def test_a_lost_close_keeps_the_namespace_shut_until_its_owner_decides(
    network: Network, connect: Connect
) -> None:
    client = connect()
    spaces = closed, reopened = [client.create(name) for name in ("closed", "reopened")]
    for ns in spaces:
        client.call("set", ns, settings={"open": True})
        client.write(ns, b"<rotten>")
        client.call("set", ns, settings={"max_payload": 5})
        assert fate(client.call("close", ns)) == 5
    network.back_up(*spaces)
    recover(network, back_up_with_bad_bytes(network, b"<rotten>"))
    for ns in spaces * 2:
        assert client.call("resume", ns, open=True) == {"error": "frozen"}
        assert fate(client.write(ns, b"bid", ALICE)) == "not_yet: frozen"

    assert fate(client.call("close", closed)) == 5
    network.cli("ns", "set", reopened, "--close-at", "none")
    assert [resume(client, ns) for ns in spaces] == [6, 6]
    assert [fate(client.write(ns, b"bid", ALICE)) for ns in spaces] == ["refused: closed", 7]
    assert fate(client.write(reopened, b"a long bid", ALICE)) == "not_yet: over_size"


def test_a_reader_keeps_nothing_of_a_batch_that_a_recovery_has_cut(
    network: Network, connect: Connect
) -> None:
    client = connect()
    ns = client.create()
    client.call("set", ns, settings={"batches": True})
    assert fate(client.call("batch", ns, data=[b"<1>", b"<2>", b"<rotten>"])) == 3
    client.call("open", ns)
    cursor = client.take(ns)["cursor"]
    client.call("open", ns, to=4)
    inside = client.take(ns)["cursor"]
    network.cli("ns", "trim", ns, "--below", "5")
    backup, config = network.home / "trimmed.kwb", str(network.home / "dev/node1/node.toml")
    # A backup has only the remains of the trimmed entries once the node has applied the trim.
    while not backup.exists() or [one in backup.read_bytes() for one in (b"<2>", b"<rotten>")] != [
        False,
        True,
    ]:
        network.cli("node", "backup", str(backup), "--config", config, "--replace")
    # A node that is killed would forget that it has dropped them.
    os.kill(network.nodes()[0]["pid"], signal.SIGTERM)
    while network.nodes()[0]["pid"]:
        time.sleep(0.1)
    recover(network, back_up_with_bad_bytes(network, b"<rotten>"))
    assert resume(client, ns) == 7
    for place, follow in (cursor, False), (inside, False), (inside, True):
        told = client.call("open", ns, resume=place, follow=follow) or client.take(ns, count=1)
        assert (told["error"], told["kept"]) == ("diverged", 2)
        assert client.read(ns, resume=told["cursor"]) == network.log(ns)[-3:]


def test_only_the_latest_recovery_key_takes_over_a_frozen_app(network: Network, connect: Connect) -> None:
    house = House(connect())
    network.cli("ns", "set", "house", "--recovery", ALICE.public)
    house.lot("<rotten>")
    network.cli("ns", "set", "house", "--recovery", BOB.public)
    recover_past_a_bad_byte(network, house.client, house.client.create("marker"))
    assert house("recover", ALICE, keys=[ALICE.public])["reason"] == "not_entitled"
    assert house("recover", BOB, keys=[BOB.public]) == {}
    assert house.client.call("resume", house.catalog, BOB, open=True)["outcome"] == "saved"


def test_a_proposed_takeover_names_what_the_recovery_has_kept(network: Network) -> None:
    for name in "leaked", "fresh":
        network.cli("key", "new", name)
    ns = network.cli("ns", "create", "vault", "--recovery", "leaked")[0]["ns"]
    network.cli("write", ns, "<rotten>")
    network.cli("ns", "set", ns, "--recovery", "fresh")
    network.back_up(ns)
    recover(network, back_up_with_bad_bytes(network, b"<rotten>"))
    proposal = str(network.home / "takeover")
    network.cli("ns", "recover", ns, "fresh", "--propose", proposal, "--era", "1")
    network.cli("sign", proposal, "--key", "fresh")
    assert network.cli("submit", proposal)[-1]["seq"] == 4


def recover_past_a_bad_byte(network: Network, client: Client, marker: str) -> None:
    """Recovers from one backup, which shows every write so far and has the payloads `<rotten>` damaged."""
    backup, config = network.home / "whole.kwb", str(network.home / "dev/node1/node.toml")
    assert fate(client.write(marker, b"<the last write>")) == 2
    while not (backup.exists() and b"<the last write>" in backup.read_bytes()):
        network.cli("node", "backup", str(backup), "--config", config, "--replace")
    recover(network, back_up_with_bad_bytes(network, b"<rotten>"))


def test_a_lost_recovery_key_counts_after_a_shut_resumption_and_a_second_recovery(
    network: Network, connect: Connect
) -> None:
    def takes_over(ns: str, key: str) -> bool:
        arguments = ["ns", "recover", ns, key, "--key", key, "--home", str(network.home)]
        done = subprocess.run([BINARY, *arguments], capture_output=True, text=True, check=False)
        assert done.returncode == 0 or "lacks the right" in done.stdout + done.stderr
        return done.returncode == 0

    client = connect()
    spaces = first, second, sold, renewed, passed = [client.create(name) for name in "abcde"]
    for name in "leaked", "fresh", "buyer":
        network.cli("key", "new", name)
    for ns in spaces:
        network.cli("ns", "set", ns, "--recovery", "leaked")
        client.write(ns, b"<rotten>")
    for ns in first, second:
        network.cli("ns", "set", ns, "--recovery", "fresh")
    # The former owner's resumption cannot follow these. It repeats a commitment, but not its removal.
    for ns, key in (sold, "none"), (renewed, "none"), (passed, "fresh"):
        network.cli("ns", "rotate", ns, "buyer")
        network.cli("ns", "set", ns, "--recovery", key, "--key", "buyer")
    marker = client.create("marker")
    recover_past_a_bad_byte(network, client, marker)
    assert [resume(client, ns, open=False) for ns in spaces] == [6, 6, 3, 3, 5]
    assert client.call("resume", passed, open=False) == {}
    assert [takes_over(ns, "fresh") for ns in (first, passed)] == [True] * 2
    network.cli("ns", "set", renewed, "--recovery", "buyer")

    recover(network, network.back_up(*spaces, marker))
    assert [takes_over(ns, "leaked") for ns in (second, sold, renewed)] == [False] * 3
    assert [takes_over(second, "fresh"), takes_over(renewed, "buyer")] == [True] * 2


def test_a_lost_recovery_key_lets_no_stranger_in_with_it(network: Network, connect: Connect) -> None:
    client = connect()
    spaces = undone, _ = [client.create(name) for name in ("undone", "lapsed")]
    for ns in spaces:
        client.write(ns, b"<rotten>")
        network.cli("ns", "set", ns, "--public", "--recovery", BOB.public)
    network.cli("ns", "set", undone, "--public=false")
    recover_past_a_bad_byte(network, client, client.create("marker"))
    for ns in spaces:
        assert isinstance(resume(client, ns, open=False), int)
        policy = network.cli("ns", "policy", ns)[0]
        assert (policy["public"], policy["recovery"] is None) == (False, False)


def test_a_lost_closing_time_stands_although_only_a_lost_bid_had_kept_the_lot_open(
    network: Network, connect: Connect
) -> None:
    client = connect()
    ns, closing = client.create(), int(time.time() * 1000) + 15_000
    assert fate(client.call("set", ns, settings={"close_at": closing, "extend_ms": 60_000})) == 2
    assert fate(client.write(ns, b"<rotten>")) == 3
    time.sleep(max(0, closing / 1000 + 1 - time.time()))
    assert fate(client.call("close_at", ns, time=closing + 3_600_000)) == 4
    recover_past_a_bad_byte(network, client, client.create("marker"))
    assert resume(client, ns) == 5
    assert fate(client.write(ns, b"bid")) == 6


def test_a_lost_closing_time_stands_although_it_expected_a_number(
    network: Network, any_client: Connect
) -> None:
    client = any_client(language="rust")
    ns, closing = client.create(), int(time.time() * 1000) + 15_000
    client.call("close_at", ns, time=closing)
    client.write(ns, b"<rotten>")
    network.cli("ns", "set", ns, "--close-at", "1h", "--expect-seq", "4")
    recover_past_a_bad_byte(network, client, client.create("marker"))
    time.sleep(max(0, closing / 1000 + 1 - time.time()))
    assert client.call("resume", ns, open=True).get("outcome") == "saved"
    assert client.write(ns, b"bid")["outcome"] == "saved"
    network.cli("export", ns, "--out", str(network.home / "lot.export"))
    network.cli("verify", str(network.home / "lot.export"))


def test_a_lost_extension_stands_although_the_earlier_time_has_passed(
    network: Network, connect: Connect
) -> None:
    client = connect()
    spaces = extended, closed = [client.create(name) for name in ("extended", "closed")]
    earlier = int(time.time() * 1000) + 20_000
    for ns in spaces:
        client.call("close_at", ns, time=earlier)
        client.write(ns, b"<rotten>")
        assert fate(client.call("close_at", ns, time=earlier + 3_600_000)) == 4
    assert fate(client.call("close", closed)) == 5
    recover_past_a_bad_byte(network, client, client.create("marker"))
    time.sleep(max(0, earlier / 1000 + 1 - time.time()))
    assert resume(client, extended) == 5
    assert fate(client.write(extended, b"bid")) == 6
    assert client.call("resume", closed, open=True) == {"error": "frozen"}


def test_a_lost_retention_lapses_once_the_namespace_has_opened_unless_it_keeps_more(
    network: Network, connect: Connect
) -> None:
    client = connect()
    spaces = lapsed, longer, owed = [client.create(name) for name in ("lapsed", "longer", "owed")]
    network.cli("ns", "set", longer, "--max-age", "1h")
    early = network.back_up(*spaces)
    for ns in spaces:
        network.cli("ns", "set", ns, "--max-age", "2h")
    late = network.back_up(*spaces)
    recover(network, early)
    assert [resume(client, lapsed), resume(client, longer), resume(client, owed, open=False)] == [2, 3, 2]
    recover(network, network.back_up(*spaces), late)
    assert [resume(client, ns) for ns in spaces] == [3, 6, 5]
    assert [network.cli("ns", "policy", ns)[0].get("max_age_ms") for ns in spaces] == [
        None,
        7_200_000,
        7_200_000,
    ]


def test_a_lost_placement_is_repeated_in_one_entry(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create()
    client.write(ns, b"<rotten>")
    network.cli("ns", "set", ns, "--members", "3", "--own-committee=false")
    recover_past_a_bad_byte(network, client, client.create("marker"))
    assert resume(client, ns) == 4
    assert [entry["kind"] for entry in network.log(ns)[1:]] == ["resume", "set", "resume"]


def test_new_owners_resume_after_a_survivors_change_of_owners_and_later_bid(
    network: Network, connect: Connect
) -> None:
    client = connect()
    ns = client.create()
    client.call("grant", ns, keys=[BOB.public])
    network.back_up(ns)
    leader = network.leader(ns)
    [config] = [
        network.home / f"dev/{one['name']}/node.toml" for one in network.nodes() if one["url"] == leader
    ]
    owner, bidder = (keelway.Key.from_seed(bytes.fromhex(key.seed)) for key in (OWNER, BOB))
    with keelway.Client(leader, network.id, key=owner, timeout=0.3, stay=True) as direct:
        while not network.payloads(ns):
            with suppress(keelway.Unknown):
                direct.write(ns, "before", key=bidder)
        # Only the leader stores the next two, and cannot tell that nobody else has.
        network.freeze(*(url for url in network.urls if url != leader))
        with pytest.raises(keelway.Unknown):
            direct.rotate(ns, [ALICE.public])
        with pytest.raises(keelway.Unknown):
            direct.write(ns, "last", key=bidder)
    backup = network.home / "leader.kwb"
    network.cli("node", "backup", str(backup), "--config", str(config))
    network.kill(*network.urls)
    recover(network, backup)
    assert resume(client, ns) == "not_yet: not_entitled"
    assert client.call("resume", ns, ALICE, open=True)["outcome"] == "saved"
    log = [one for one in client.read(ns, ALICE) if isinstance(one, dict) and one["kind"] == "data"]
    assert bytes.fromhex(log[-1]["data"]) == b"last"
