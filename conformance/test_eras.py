"""Clients that outlive a recovery: every disk is lost, and the steward decrees a new era from a backup."""

import json
import signal
import subprocess
import threading
from http.client import HTTPConnection, HTTPResponse
from pathlib import Path
from shutil import copy, copytree, ignore_patterns
from urllib.parse import urlsplit

import pytest

from gateways import Liar
from rig import ALICE, BINARY, BOB, OWNER, Client, Connect, Json, Network, fate, numbered


def payloads(taken: Json) -> list[bytes]:
    return [bytes.fromhex(entry["data"]) for entry in taken["entries"] if entry["kind"] == "data"]


def write_all(client: Client, ns: str, data: list[bytes]) -> None:
    client.call("append", ns, data=data)
    assert None not in client.flush()


def resume(client: Client, ns: str, *, open: bool = True) -> int | str | None:
    answer = client.call("resume", ns, open=open)
    return fate(answer) if answer else None


def test_a_reader_that_saw_more_is_told_and_goes_on(network: Network, connect: Connect) -> None:
    client = connect()
    ns, whole = client.create("loses"), client.create("whole")
    write_all(client, ns, numbered(0, 4))
    client.call("open", ns)
    kept = client.take(ns)["cursor"]
    backup = network.back_up(ns, whole)
    gone = client.create("gone")
    write_all(client, ns, numbered(4, 8))
    for one in ns, whole, gone:
        client.call("open", one, follow=True)
    cursors = [client.take(ns, count)["cursor"] for count in (3, 4, 2)]
    client.take(whole, 1)
    client.take(gone, 1)
    network.recover(backup)

    told = {"error": "diverged", "at": 9, "era": 1, "kept": 5, "cursor": f"{ns}:5@1~0.1"}
    assert client.take(ns, 1) == told | {"cursor": f"{kept}@1~0.1"}
    assert client.take(gone, 1) == {
        "error": "diverged",
        "at": 1,
        "era": 1,
        "kept": 0,
        "cursor": f"{gone}:0@1",
    }
    assert resume(client, whole) == 2
    assert fate(client.write(whole, b"on")) == 3
    taken = client.take(whole, 2)
    assert (payloads(taken), taken["cursor"].partition("@")[2]) == ([b"on"], "1~0.1~1.2")

    # The new log grows past every cursor, so that only its history can show the loss.
    assert resume(client, ns) == 6
    write_all(client, ns, numbered(10, 15))
    for other in client, connect():
        for cursor, at in (cursors[1], 7), (cursors[2], 9), (f"{ns}:7", 7):
            assert (other.call("open", ns, resume=cursor) or other.take(ns)) == told | {"at": at}
        for cursor, seq in (cursors[0], 3), (f"{ns}:5", 5), (str(told["cursor"]), 5):
            assert other.read(ns, resume=cursor) == network.log(ns)[seq:]


def test_an_idle_writer_and_an_old_number_do_not_pass_a_loss(network: Network, connect: Connect) -> None:
    client, idle = connect(), connect()
    ns = client.create()
    backup = network.back_up(ns)
    client.call("append", ns, data=[b"lost"])
    client.call("open", ns, follow=True)
    client.take(ns, 2)
    assert len(idle.read(ns)) == 2
    assert fate(client.write(ns, b"answered after it")) == 3
    network.recover(backup)
    assert resume(connect(), ns) == 2

    for _ in range(2):
        assert fate(idle.write(ns, b"after the lost one", expect_seq=3)) == "not_yet: other_era"
    assert len(idle.read(ns)) == 2
    assert fate(idle.write(ns, b"still not told", expect_seq=3)) == "not_yet: other_era"
    assert fate(idle.write(ns, b"told", expect_seq=3, era=1)) == 3
    fresh = connect()
    assert len(fresh.read(ns, start=3)) == 1
    assert fate(fresh.write(ns, b"after the entry just read", expect_seq=4, era=1)) == 4
    assert fate(connect().write(ns, b"fresh", expect_seq=5)) == "not_yet: other_era"
    assert fate(connect().write(ns, b"fresh", expect_seq=5, era=1)) == 5
    client.call("append", ns, data=[b"past the loss"])
    client.flush()
    assert len(network.log(ns)) == 5


def test_a_second_recovery_and_a_trim_still_say_what_remains(network: Network, connect: Connect) -> None:
    client = connect()
    ns = str(network.cli("ns", "create", "lot", "--public")[0]["ns"])
    kept = [network.cli("write", ns, "kept")[0]["seq"] for _ in range(3)][-1]
    backup = network.back_up(ns)
    cursors: list[str] = []
    for starts in (1, kept), ():
        network.recover(backup)
        backup.with_name("plan").unlink()
        backup.with_name("plan.seed").unlink()
        network.cli("ns", "resume", ns)
        network.cli("write", ns, "one")
        for start in starts:
            client.call("open", ns, start=start)
            cursors.append(client.take(ns)["cursor"])
    told = {"error": "diverged", "at": kept + 2, "era": 2, "kept": kept, "cursor": f"{ns}:{kept}@2~0.1"}
    for _ in range(2):
        for cursor in cursors:
            for follow in False, True:
                assert (client.call("open", ns, resume=cursor, follow=follow) or client.take(ns, 1)) == told
        last = network.cli("write", ns, "more")[0]["seq"]
        network.cli("ns", "trim", ns, "--below", f"{last + 1}@2")


def test_a_floor_and_a_start_past_the_resume_are_places_in_their_eras(
    network: Network, connect: Connect
) -> None:
    client = connect()
    ns = str(network.cli("ns", "create", "lot", "--public")[0]["ns"])
    backup = network.back_up(ns)
    floor = [network.cli("write", ns, "lost")[0]["seq"] for _ in range(3)][-1]
    network.cli("ns", "trim", ns, "--below", str(floor))
    assert client.read(ns, resume=f"{ns}:2") == "trimmed"
    network.recover(backup)
    network.cli("ns", "resume", ns)
    network.cli("write", ns, "new")
    assert client.read(ns, start=floor) == "diverged"

    client.call("open", ns, start="last")
    cursor = client.take(ns)["cursor"]
    backup.with_name("plan").unlink()
    backup.with_name("plan.seed").unlink()
    network.recover(backup)
    assert (client.call("open", ns, resume=cursor) or client.take(ns, 1))["cursor"].startswith(f"{ns}:2:")


def test_resuming_repeats_the_changes_of_rights_in_a_copy_that_is_left_out(
    network: Network, connect: Connect
) -> None:
    def recover(*backups: Path) -> None:
        network.recover(*backups)
        for name in "plan", "plan.seed":
            backups[0].with_name(name).unlink()

    def revoked(ns: str) -> bool:
        return any(entry["kind"] == "revoke" for entry in network.cli("read", ns))

    client, stranger = connect(), network.cli("key", "new", "stranger")[0]["key"]
    spaces = banned, felled, sold = [client.create(name) for name in ("banned", "felled", "sold")]
    network.cli("grant", felled, BOB.public, "--role", "admin")
    early = network.back_up(*spaces)
    network.cli("grant", banned, BOB.public, "--role", "admin")
    assert fate(client.call("revoke", banned, BOB, keys=[ALICE.public])) == 3
    write_all(client, felled, numbered(0, 9))
    network.cli("revoke", felled, BOB.public, "--grants", "after", "9")
    network.cli("ns", "rotate", sold, BOB.public)
    assert fate(client.call("revoke", sold, BOB, keys=[ALICE.public])) == 3
    assert fate(client.call("grant", sold, BOB, keys=[OWNER.public], roles=["reader"])) == 4
    copy(network.home / "dev/keys/steward.key", network.home / "keys")
    network.cli("revoke", network.id, stranger, "--ungranted", "--key", "steward")
    late = network.back_up(*spaces)
    recover(early)
    assert [resume(client, ns) for ns in spaces] == [2, 3, 2]
    assert fate(client.call("grant", felled, BOB, keys=[ALICE.public])) == 4
    assert not revoked(network.id)

    recover(network.back_up(*spaces), late)
    assert [resume(client, ns) for ns in spaces] == [5, 7, "not_yet: frozen"]
    assert fate(client.call("resume", sold, BOB, open=True)) == 6
    told = [fate(client.write(ns, b"bid", ALICE)) for ns in spaces]
    assert told == ["refused: revoked", "not_yet: not_writer", "refused: revoked"]
    assert revoked(network.id)


def test_a_recovered_namespace_waits_for_its_owner(network: Network, connect: Connect) -> None:
    client, guest = connect(), connect()
    ns = client.create()
    assert resume(client, ns) is None
    invitation = client.call("invite", ns, guest=ALICE.public, expires=2**47)["text"]
    assert fate(guest.write(ns, b"in", ALICE, invitation=invitation)) == 2
    guest.call("open", ns, ALICE, follow=True, start="next")
    network.recover(network.back_up(ns))

    for is_shut in False, True:
        assert fate(guest.write(ns, b"early", ALICE)) == "not_yet: frozen"
        assert connect().read(ns, ALICE) == "frozen"
        assert fate(client.write(ns, b"mine", OWNER)) == (4 if is_shut else "not_yet: frozen")
        assert resume(client, ns, open=False) == (None if is_shut else 3)
    assert [resume(client, ns), resume(client, ns)] == [5, None]
    written = guest.write(ns, b"again", ALICE)
    assert fate(written) == 6
    assert payloads(guest.take(ns, 4)) == [b"mine", b"again"]

    (network.home / "receipt").write_bytes(bytes.fromhex(written["receipt"]))
    [proved] = network.cli("verify", str(network.home / "receipt"))
    assert (proved["seq"], proved["era"]) == (6, 1)


@pytest.mark.parametrize("recoveries", [1, 2])
def test_create_resumes_only_a_new_namespace_in_an_accepted_era(
    network: Network, connect: Connect, recoveries: int
) -> None:
    client = connect()
    old = client.create("old")
    client.write(old, b"history")
    for _ in range(recoveries):
        network.recover(network.back_up(old))

    def first_write(name: str, accept_era: int) -> int | str:
        ns = client.send(op="create", seed=OWNER.seed, name=name, accept_era=accept_era)["ns"]
        return fate(client.write(ns, b"first"))

    assert first_write("new", recoveries - 1) == "not_yet: frozen"
    assert first_write("old", recoveries) == "not_yet: frozen"
    assert [first_write("new", recoveries), first_write("new", recoveries + 1)] == [3, 4]


def test_the_command_line_resumes_an_app_and_http_names_the_era(network: Network) -> None:
    def get(query: str, **headers: str) -> HTTPResponse:
        connection = HTTPConnection(urlsplit(network.urls[0]).netloc)
        connection.request("GET", f"/v1/ns/{lot}/entries?{query}", headers=headers)
        return connection.getresponse()

    def first_event(last_id: str) -> list[str]:
        with get("", **{"Accept": "text/event-stream", "Last-Event-ID": last_id}) as stream:
            lines = []
            while not (line := stream.readline().decode().strip()).startswith("data:"):
                lines.append(line)
            return [*lines[-2:], line]

    def create(name: str) -> str:
        return str(network.cli("ns", "create", name, "--app", "shop", "--public")[0]["ns"])

    lot, other = create("lot"), create("other")
    backup = network.back_up(lot, other, "shop")
    network.cli("write", "lot", "lost")
    network.recover(backup)

    resumed = network.cli("ns", "resume", "--app", "shop")
    assert [(one["name"], one["seq"]) for one in resumed] == [("shop", 5), ("lot", 3), ("other", 3)]
    assert network.cli("ns", "resume", "--app", "shop") == []
    assert network.cli("ns", "resume", "lot") == [{"outcome": "unchanged", "era": 1}]
    assert network.cli("write", create("later"), "bid")[0]["seq"] == 4
    assert network.cli("write", "lot", "bid")[0]["seq"] == 4
    network.cli("export", "lot", "--out", str(network.home / "export"))
    [proved] = network.cli("verify", str(network.home / "export"))
    assert (proved["era"], proved["resumed"]) == (1, [{"era": 1, "seq": 3}])

    with get("from=4&era=0") as answer:
        problem = json.load(answer)
        assert (answer.status, problem["code"], problem["next"], problem["era"]) == (409, "diverged", 3, 0)
        assert problem["lineage"] == "~0.1"
    for query in "from=3&era=0", "from=3&era=0&lineage=~0.1", "from=3&era=1", "from=3@1":
        with get(query) as answer:
            page = json.load(answer)
            assert ([entry["seq"] for entry in page["entries"]], page["era"]) == ([3, 4], 1)
    for query, status in (
        ("from=4@0", 409),
        ("from=4@0&era=1", 400),
        ("from=4&lineage=~0.1", 400),
        ("form=4", 400),
    ):
        with get(query) as answer:
            assert answer.status == status
    for query, era in ("to=2", 0), ("from=2&to=2", 0), ("from=4", 1), ("from=next", 1):
        with get(query) as answer:
            assert json.load(answer).get("era", 0) == era
    with get("from=9&era=1&wait=10ms") as answer:
        assert json.load(answer) == {"entries": [], "next": 9, "last_seq": 4, "era": 1}
    assert first_event("2")[1] == "id: 3@1~0.1~1.3"
    assert first_event("3@1~0.1~1.3")[1] == "id: 4@1~0.1~1.3"
    assert first_event("3@1")[1] == "id: 4@1~0.1~1.3"
    assert first_event("3")[:2] == ["id: 3", "event: problem"]


def test_an_export_that_spans_a_recovery_blames_nobody(network: Network) -> None:
    ns = str(network.cli("ns", "create", "lot")[0]["ns"])
    backup, once = network.back_up(ns), threading.Lock()
    network.cli("grant", ns, ALICE.public)
    asks_for_policy = b"\x02" + (1).to_bytes(8, "little")

    def recover_first(message: bytes) -> None:
        if message.endswith(asks_for_policy) and once.acquire(blocking=False):
            export.send_signal(signal.SIGSTOP)
            try:
                network.recover(backup)
            finally:
                export.send_signal(signal.SIGCONT)

    flags = [
        "--home",
        str(network.home),
        "--node",
        Liar(network.urls[0], answer=recover_first).url,
        "--timeout",
        "5m",
    ]
    export = subprocess.Popen([BINARY, "export", ns, "--out", network.home / "export", *flags])
    assert export.wait() == 4


def test_a_repeat_keeps_the_era_of_its_number(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create()
    backup = network.back_up(ns)
    assert fate(client.write(ns, b"lost")) == 2
    assert fate(client.write(ns, b"its answer", id="answer", expect_seq=3)) == 3
    network.recover(backup)
    assert resume(client, ns) == 2
    assert fate(client.write(ns, b"its answer", id="answer", expect_seq=3)) == "not_yet: other_era"
    assert fate(connect().write(ns, b"its answer", expect_seq=3, era=0)) == "not_yet: other_era"
    assert fate(client.write(ns, b"its answer", id="answer", expect_seq=3, era=1)) == 3


def test_commands_keep_the_era_of_their_numbers(network: Network) -> None:
    def trim(home: Path, ns: str, *flags: str, below: int = 4) -> int | str:
        command = [str(BINARY), "ns", "trim", ns, f"--below={below}", *flags, "--json", "--home", str(home)]
        return fate(json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout))

    spaces = one, other = [network.cli("ns", "create", name)[0]["ns"] for name in ("one", "other")]
    backup = network.back_up(*spaces)
    for ns in 2 * spaces:
        network.cli("write", ns, "lost")
    idle = copytree(network.home, backup.with_name("idle"), ignore=ignore_patterns("dev", "tmp*"))
    assert trim(network.home, one, "--id", "archived") == 4
    network.recover(backup)
    newcomer = ["--home", str(backup.with_name("new")), "--network", network.id, "--node", network.urls[0]]
    assert json.loads(subprocess.check_output([BINARY, "ns", "show", one, "--json", *newcomer]))["era"] == 1
    fresh = copytree(idle, backup.with_name("fresh"), ignore=ignore_patterns("networks"))
    for ns in spaces:
        subprocess.run([BINARY, "ns", "resume", ns, "--home", idle], check=True)
        network.cli("write", ns, "new")
        assert trim(fresh, ns, below=9) == "not_yet: other_era"
        subprocess.run([BINARY, "ns", "resume", ns, "--home", idle], check=True)
    with subprocess.Popen(
        [BINARY, "read", one, "--follow", "--home", idle], stdout=subprocess.PIPE
    ) as follow:
        assert follow.stdout
        while b"new" not in next(follow.stdout):
            pass
        follow.kill()
    for _ in range(2):
        assert trim(network.home, one, "--id", "archived") == trim(idle, other) == "not_yet: other_era"
    assert network.payloads(one) == network.payloads(other) == [b"new"]
    assert trim(idle, one) == "not_yet: other_era"
    assert trim(idle, one, "--era", "1") == trim(idle, other, "--era", "1") == 4


def test_a_former_stewards_old_decree_counts_and_a_new_one_does_not(
    network: Network, connect: Connect
) -> None:
    ns = connect().create()
    network.recover(network.back_up(ns))
    network.cli("ns", "resume", ns)
    backup = network.back_up(ns)
    network.cli("ns", "rotate", network.id, ALICE.public, "--key", "steward")
    # The command line keeps the rotation once the first node has folded it.
    while not any(network.home.glob("networks/*.stewards/*")):
        network.cli("read", ns, "--node", network.urls[0])
    client = connect(network.urls[:1], timeout_ms=8000)
    while fate(client.write(ns, b"bid", id="bid")) != 3:
        pass
    network.recover(backup)
    assert client.read(ns) == "timeout"
    network.cli("profile", "add", "one", "--network", network.id, "--node", network.urls[0], "--key", "dev")
    command = [str(BINARY), "read", ns, "--home", str(network.home), "--timeout", "2s", "--profile", "one"]
    assert subprocess.run(command, check=False).returncode == 4
    # Two of a profile's nodes list the decree.
    assert len(network.cli("read", ns, "--profile", "dev")) == 2
    assert len(connect().read(ns)) == 2
