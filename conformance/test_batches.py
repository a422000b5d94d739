"""Atomic batches are saved whole or not at all, and ordered writers make them where the owners allow it."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import pytest
from websockets.sync.client import connect as dial

from gateways import Liar
from rig import ADAPTERS, ALICE, BINARY, BOB, OWNER, Client, Connect, Json, Key, Network, fate, numbered
from test_trouble import letters, work

MIB = 1 << 20
# As docs/formats.md numbers them.
WRITE, VERDICTS, DECLINED, NO_BATCHES = b"\0", b"\2", b"\3", b"\1\x13"
GATHERED = (0x6761746865726564).to_bytes(8, "little")


def with_batches(client: Client) -> str:
    """A namespace of two entries."""
    ns = client.create()
    assert fate(client.call("set", ns, settings={"batches": True})) == 2
    return ns


def write_lines(network: Network, ns: str, lines: list[bytes], *flags: str) -> tuple[int, list[Json]]:
    command = [str(BINARY), "write", ns, *flags, "--json", "--home", str(network.home), "--timeout", "30s"]
    done = subprocess.run(command, input=b"\n".join(lines), stdout=subprocess.PIPE, check=False)
    return done.returncode, [json.loads(line) for line in done.stdout.splitlines()]


def gathering(network: Network, client: Client, ns: str, key: Key = OWNER) -> int:
    """Writes until the client's writer has heard that it may gather, and returns how many that took."""
    before, export = network.cli("ns", "show", ns)[0]["last_seq"], network.home / "gathering.export"
    for count in range(100, 5000, 100):
        client.call("append", ns, key, data=numbered(count - 100, count))
        # It comes back once the log has them.
        assert client.call("open", ns, start=before + count, follow=True) == {}
        client.take(ns, 1)
        network.cli("export", ns, "--from", str(before + count), "--out", str(export), "--replace")
        if GATHERED in export.read_bytes():
            return count
    raise AssertionError("the writer never gathered")


def test_outcomes(network: Network, connect: Connect, tmp_path: Path) -> None:
    client = connect()
    ns = client.create()

    def batch(data: list[bytes], **options: object) -> int | str:
        return fate(client.call("batch", ns, data=data, **options))  # type: ignore[arg-type]

    assert batch([b"a", b"b"]) == "not_yet: no_batches"
    assert fate(client.call("set", ns, settings={"batches": True})) == 2
    payloads = [b"", bytes(range(256)), b"x" * (MIB - 256)]
    saved = client.call("batch", ns, data=payloads, id="order 1", expect_seq=3)
    assert (saved["seq"], saved["last_seq"]) == (3, 5)
    (tmp_path / "receipt").write_bytes(bytes.fromhex(saved["receipt"]))
    assert network.cli("verify", str(tmp_path / "receipt"))
    assert batch(payloads, id="order 1") == 3
    assert batch(payloads[:2], id="order 1") == "refused: conflict"
    assert network.cli("fate", ns, "--id", "order 1")[0]["seq"] == 3

    assert batch([]) == "refused: malformed"
    assert batch([b"x" * MIB, b"x"]) == batch(numbered(0, 1025)) == "refused: too_large"
    assert batch([b"a", b"b"], expect_seq=5) == "refused: seq_passed"
    assert batch([b"a", b"b"], key=ALICE) == "not_yet: not_writer"
    assert batch([b"alone"]) == 6
    assert batch(numbered(0, 1024)) == 7
    assert fate(client.call("set", ns, settings={"max_payload": 3})) == 1031
    assert batch([b"fit", b"does not"]) == "not_yet: over_size"

    assert network.payloads(ns) == [*payloads, b"alone", *numbered(0, 1024)]
    log = network.log(ns)
    assert [entry.get("batch") for entry in log[1:6]] == [None, *[{"first": 3, "last": 5}] * 3, None]
    assert client.read(ns) == log


def test_a_named_batch_is_the_same_in_every_client(network: Network, any_client: Connect) -> None:
    clients = [any_client(language=language) for language in ADAPTERS]
    ns, lines = with_batches(clients[0]), numbered(0, 5)
    receipt = str(network.home / "receipt")
    assert [fate(client.call("batch", ns, data=lines, id="same")) for client in clients] == [3, 3, 3]
    code, [written] = write_lines(network, ns, lines, "--batch", "--id", "same", "--receipt", receipt)
    assert network.cli("verify", receipt)
    assert (code, written["seq"], written["last_seq"]) == (0, 3, 7)
    assert write_lines(network, ns, [], "--batch") == (2, [])
    code, [written] = write_lines(network, ns, numbered(0, 5000), "--batch")
    assert (code, written["reason"]) == (3, "too_large")
    assert network.payloads(ns) == lines


def test_a_batch_is_one_point(network: Network, connect: Connect) -> None:
    client = connect()
    ns = with_batches(client)
    client.write(ns, b"dropped")
    client.call("keep", ns, what="batch")
    assert fate(client.call("at", ns, what="write", keys=[], point="kept", era=None)) == 6
    assert fate(client.call("at", ns, what="trim", keys=[], point="kept", era=None)) == 7
    assert [entry["seq"] for entry in network.cli("read", ns, "--from", "earliest")] == [4, 5, 6, 7]


def test_ranges_cursors_and_floors_are_exact_inside_batches(network: Network, connect: Connect) -> None:
    client = connect()
    ns = with_batches(client)
    for first in range(0, 20_000, 1000):
        client.call("batch", ns, data=[line.ljust(200) for line in numbered(first, first + 1000)])
    log = network.log(ns)
    assert client.read(ns) == log
    for start, to in (4, 4), (500, 1500), (1002, 1003), (9000, 20_001):
        assert client.read(ns, start=start, to=to) == log[start - 1 : to]
    assert client.read(ns, start="last") == log[-1:]

    assert client.call("open", ns, start=700) == {}
    cursor = client.take(ns, 50)["cursor"]
    assert client.read(ns, resume=cursor, to=2000) == log[749:2000]

    network.cli("ns", "trim", ns, "--below", "750")
    assert client.read(ns, start=749) == "trimmed"
    assert client.read(ns, start="earliest", to=2000) == log[749:2000]
    assert client.read(ns, resume=cursor, to=2000) == log[749:2000]


def test_two_services_never_keep_part_of_a_command(network: Network, connect: Connect) -> None:
    services = {ALICE: connect(), BOB: connect(network.urls[::-1])}
    ns = with_batches(services[ALICE])
    services[ALICE].call("grant", ns, keys=[key.public for key in services])
    kept: list[bytes] = []
    with ThreadPoolExecutor() as pool:
        for race in range(300):
            commands = {key: [f"{race} {key.public} {n}".encode() for n in range(3)] for key in services}
            calls = [
                pool.submit(services[key].call, "batch", ns, key, data=command, expect_seq=4 + len(kept))
                for key, command in commands.items()
            ]
            fates = [fate(call.result()) for call in calls]
            assert set(fates) == {4 + len(kept), "refused: seq_passed"}
            kept += [*commands.values()][fates.index(4 + len(kept))]
    assert network.payloads(ns) == kept


def test_a_writer_gathers_and_goes_on_when_batches_are_turned_off(network: Network, connect: Connect) -> None:
    client = connect()
    ns = with_batches(client)
    count = gathering(network, client, ns)
    client.call("append", ns, data=numbered(count, 10_000))
    off = network.cli("ns", "set", ns, "--batches=false")[0]["seq"]
    client.call("append", ns, data=numbered(10_000, 13_000))
    assert client.flush() == [seq for seq in range(3, 13_004) if seq != off]
    assert network.payloads(ns) == numbered(0, 13_000)


@pytest.mark.parametrize("large", [100, MIB + 1])
def test_a_gathering_writer_stops_at_its_first_failure(
    network: Network, connect: Connect, large: int
) -> None:
    client = connect()
    ns = client.create()
    client.call("set", ns, settings={"batches": True, "max_payload": 99})
    count = gathering(network, client, ns) + 1500
    client.call("append", ns, data=[*numbered(count - 1500, count), b"x" * large, *numbered(0, 1500)])
    assert client.flush() == [*range(3, count + 3), *[None] * 1501]
    assert network.payloads(ns) == numbered(0, count)


def test_a_batch_that_lands_though_it_was_turned_away_is_not_written_again(
    network: Network, connect: Connect
) -> None:
    lies: list[bytes] = []

    def answer(message: bytes) -> bytes | None:
        # Only a batch has the length of its next payload directly behind one.
        if lies or not message.startswith(WRITE) or b"payload 9000\x0c\0\0\0payload 9001" not in message:
            return None
        lies.append(message)
        with dial(network.urls[1].replace("http", "ws", 1) + "/v1/socket", proxy=None) as node:
            node.send(message)
            while not node.recv(decode=False).startswith(VERDICTS):
                pass
        return DECLINED + message[1:9] + NO_BATCHES

    client = connect([Liar(network.urls[0], answer=answer).url])
    ns = with_batches(client)
    count = gathering(network, client, ns)
    client.call("append", ns, data=numbered(8999, 9003) + numbered(9000, 9002) * 400)
    assert client.flush() == list(range(3, count + 807))
    assert lies
    assert network.payloads(ns) == numbered(0, count) + numbered(8999, 9003) + numbered(9000, 9002) * 400


def test_a_gathered_write_is_retried_by_its_printed_id(network: Network, connect: Connect) -> None:
    client = connect()
    ns = with_batches(client)
    count = gathering(network, client, ns)
    client.call("append", ns, data=numbered(count, count + 2000))
    ids, lines = client.send(op="flush")["ids"], numbered(0, count + 2000)
    at = max(at for at, id in enumerate(ids) if id.endswith("+1"))
    assert [fate(client.write(ns, lines[n], id=ids[n])) for n in (at - 1, at)] == [at + 2, at + 3]
    assert fate(client.write(ns, b"other", id=ids[at])) == "refused: conflict"

    # The writes of a batch that never landed, and of one whose deadline has passed.
    lost, late = (f"auto-{round(time.time() + wait) * 1000:016x}{7:016x}" for wait in (200, -200))
    assert fate(client.write(ns, b"late", id=f"{late}+1")) == "refused: expired"
    assert fate(client.write(ns, b"1", id=f"{lost}+1")) == "not_yet: predecessor_missing"
    for _ in range(2):
        retried = [fate(client.write(ns, b"%d" % n, id=f"{lost}+{n}")) for n in range(3)]
        assert retried == [len(lines) + 3 + n for n in range(3)]
    assert network.cli("fate", ns, "--id", f"{lost}+2")[0]["seq"] == len(lines) + 5
    assert network.payloads(ns) == [*lines, b"0", b"1", b"2"]


def test_a_group_never_gets_part_of_a_batch(network: Network, connect: Connect) -> None:
    client = connect()
    app = client.create("app")
    ns = client.call("in_app", app, what="create", name="orders")["ns"]
    first = int(client.call("set", ns, settings={"batches": True})["seq"]) + 1
    for _ in range(20):
        client.call("batch", ns, data=numbered(0, 999))
    client.call("join", app, group="billing", lease_ms=60_000)
    ends = []
    while entries := client.send(op="batches", count=1)["entries"]:
        ends += [int(entry.split(":")[1]) for entry in entries[-1:] if entry.startswith(ns)]
    assert ends[-1] == first + 20 * 999 - 1
    assert all(end < first or (end + 1 - first) % 999 == 0 for end in ends)


def test_a_worker_that_rejects_an_entry_gets_none_of_its_batch(network: Network, connect: Connect) -> None:
    client = connect()
    app, dead = client.create("app"), client.create("dead")
    ns = client.call("in_app", app, what="create", name="orders")["ns"]
    last = int(client.call("set", ns, settings={"batches": True})["seq"])
    for batch in [b"bid", b"bid"], [b"bid", b"bad", b"bid"], [b"bid", b"bid"]:
        client.call("batch", ns, data=batch)
    taken = work(client, app, dead_letter=dead, tries=1)
    assert taken["entries"] == [f"{ns}:{seq}" for seq in (*range(1, last + 3), last + 6, last + 7)]
    assert [letter["seq"] for letter in letters(network, dead)] == [last + 3, last + 4, last + 5]


def test_no_place_divides_a_batch(network: Network, connect: Connect) -> None:
    client = connect()
    app = client.create("app")
    ns = client.call("in_app", app, what="create", name="orders")["ns"]
    client.call("set", ns, settings={"batches": True})
    first = int(client.call("batch", ns, data=[b"debit", b"credit", b"fee"])["seq"])

    def seek(seq: int) -> Json:
        return client.call("seek", app, group="g", places=[f"{ns}:{seq}"])

    assert [seek(first + n) for n in range(-1, 3)] == [{}, {"error": "refused"}, {"error": "refused"}, {}]
    network.cli("ns", "trim", ns, "--below", str(first + 1))
    assert [seek(first + 1), seek(first)] == [{"error": "refused"}, {}]

    # Places that a worker keeps itself are edited with no seek.
    taken = work(client, app, places=[f"{ns}:{first + 1}"])
    assert (taken["entries"], taken["held"]) == ([], [f"{ns}:{first + 2}"])
    assert work(client, app, places=[f"{ns}:{first}"])["entries"] == [f"{ns}:{first + n}" for n in (1, 2, 3)]


def test_a_named_batch_that_a_trim_has_cut_keeps_its_number(network: Network) -> None:
    ns = network.cli("ns", "create", "orders", "--batches")[0]["ns"]
    first = write_lines(network, ns, numbered(0, 5), "--batch", "--id", "order")[1][0]["seq"]
    network.cli("ns", "trim", ns, "--below", str(first + 3))
    assert network.cli("fate", ns, "--id", "order", "--signer", OWNER.public)[0]["seq"] == first


def test_the_command_line_exports_and_archives_them(network: Network, tmp_path: Path) -> None:
    ns = network.cli("ns", "create", "lines", "--batches", "--public")[0]["ns"]
    lines = [line.ljust(100, b".") for line in numbered(0, 50_000)]
    code, written = write_lines(network, ns, lines, "--lines")
    first = written[0]["seq"]
    assert (code, [one["seq"] for one in written]) == (0, list(range(first, first + len(lines))))
    at = max(at for at, one in enumerate(written) if one["id"].endswith("+1"))
    assert network.cli("fate", ns, "--id", written[at]["id"])[0]["seq"] == first + at
    assert network.cli("write", ns, lines[at].decode(), "--id", written[at]["id"])[0]["seq"] == first + at
    log = network.cli("read", ns)
    batches = {one["id"].partition("+")[0]: one["seq"] for one in written}
    ends = {one["seq"]: batches[one["id"].partition("+")[0]] for one in written if one["id"][-2:] != "+0"}
    inside = [seq for seq, end in ends.items() if seq < end]
    start, to = inside[0], inside[-1]

    with httpx.Client(trust_env=False) as http:
        page = http.get(f"{network.urls[0]}/v1/ns/{ns}/entries?from={start}&limit=2").json()
    assert (page["entries"], page["next"]) == (log[start - 1 : start + 1], start + 2)

    network.cli("export", ns, "--from", str(start), "--to", str(to), "--out", str(tmp_path / "range"))
    end = ends[to]
    assert network.cli("verify", str(tmp_path / "range"))[0]["last_seq"] == end
    assert network.cli("read", "--export", str(tmp_path / "range")) == log[start - 1 : end]

    network.cli("ns", "trim", ns, "--below", str(start))
    network.cli("export", ns, "--out", str(tmp_path / "kept"))
    assert network.cli("verify", str(tmp_path / "kept"))
    archive = str(tmp_path / "archive")
    network.cli("archive", ns, "--to", archive, "--keep", "1KB", "--part-size", "1MB")
    assert network.cli("read", ns, "--from", "earliest")[0]["seq"] > start
    assert (
        network.cli("read", ns, "--archive", archive, "--from", "earliest", "--to", str(to))
        == log[start - 1 : to]
    )
    assert (
        network.cli("read", ns, "--archive", archive, "--from", str(to), "--to", str(to)) == log[to - 1 : to]
    )
