"""A write that a client has gathered is a single write, for its writer and for every consumer.

Each scenario runs with single writes and again with gathering forced on, and expects the same.
"""

import json
import subprocess
import threading
from collections.abc import Callable
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, HTTPServer

import httpx
import pytest

from rig import ADAPTERS, ALICE, OWNER, Client, Connect, Key, Network, fate, numbered
from test_batches import gathering
from test_trouble import letters, work

LEAD = [b"lead"] * 50


@dataclass(frozen=True)
class Line:
    data: bytes
    seq: int
    """It is 0 if the line is not saved."""
    id: str


@dataclass(frozen=True)
class Lot:
    app: str
    ns: str
    client: Client
    ship: Callable[..., list[Line]]


@pytest.fixture(params=["single", "gathered"])
def lot(request: pytest.FixtureRequest, network: Network, connect: Connect) -> Lot:
    """ALICE may write there, and may not read."""
    client, gathers = connect(), request.param == "gathered"
    app = client.create("app")
    ns = client.call("in_app", app, what="create", name="orders")["ns"]
    client.call("set", ns, settings={"batches": gathers})
    client.call("grant", ns, keys=[ALICE.public])

    def ship(lines: list[bytes], key: Key = OWNER) -> list[Line]:
        """Writes through an ordered writer. Other lines come first, so that these wait behind something."""
        if gathers:
            gathering(network, client, ns, key)
        client.call("append", ns, key, data=LEAD + lines)
        told = client.send(op="flush")
        seqs, ids = told["seqs"][-len(lines) :], told["ids"][-len(lines) :]
        if None not in seqs:
            assert any("+" in one for one in ids) == gathers
        return [Line(data, seq or 0, one) for data, seq, one in zip(lines, seqs, ids, strict=True)]

    return Lot(app, ns, client, ship)


def some(lines: list[Line]) -> list[Line]:
    """If they were gathered, the first, a middle one and the last of the largest batch."""
    batches: dict[str, list[Line]] = {}
    for line in lines:
        batches.setdefault(line.id.partition("+")[0] if "+" in line.id else "", []).append(line)
    largest = max(batches.values(), key=len)
    return [largest[0], largest[len(largest) // 2], largest[-1]]


@pytest.mark.parametrize("key", [OWNER, ALICE], ids=["a reader", "no reader"])
def test_a_retry_gets_its_first_number_whatever_has_happened_since(
    network: Network, any_client: Connect, lot: Lot, key: Key
) -> None:
    lines = some(lot.ship(numbered(0, 2000), key))
    clients = [any_client(language=language) for language in ADAPTERS]
    (network.home / "keys/shipper.key").write_text(key.seed)

    def check(floor: int) -> None:
        for line in lines:
            # Only the client that gathered a line can compare it without its entry.
            is_shown = "+" not in line.id or (key == OWNER and line.seq >= floor)
            unshown = "not_yet: forgotten" if key == OWNER else "not_yet: not_entitled"
            for client in lot.client, *clients:
                for data, expected in (line.data, line.seq), (b"other", "refused: conflict"):
                    told = client.write(lot.ns, data, key, id=line.id)
                    assert fate(told) == (expected if is_shown or client is lot.client else unshown)
                    assert told["id"] == line.id
                    first = line.seq - int(line.id.partition("+")[2] or 0)
                    if told["outcome"] == "saved" and (
                        "+" not in line.id or (key == OWNER and first >= floor)
                    ):
                        assert told["receipt"]
            asked = network.cli("fate", lot.ns, "--id", line.id, "--key", "shipper")
            retry = "write", lot.ns, line.data.decode(), "--id", line.id, "--key", "shipper"
            if is_shown:
                asked += network.cli(*retry)
            else:
                with pytest.raises(subprocess.CalledProcessError) as failed:
                    network.cli(*retry)
                told = json.loads(failed.value.stdout)
                assert (failed.value.returncode, fate(told), told["id"]) == (5, unshown, line.id)
            assert {(fate(one), one["id"]) for one in asked} == {(line.seq, line.id)}

    check(1)
    network.cli("ns", "trim", lot.ns, "--below", str(lines[1].seq))
    check(lines[1].seq)
    for line in lines[1:]:
        assert network.cli("fate", lot.ns, "--id", line.id, "--signer", key.public)[0]["seq"] == line.seq
    last = int(lot.client.call("close", lot.ns)["seq"])
    network.cli("ns", "trim", lot.ns, "--below", str(last))
    lot.client.call("revoke", lot.ns, keys=[ALICE.public])
    check(last)


def test_a_write_in_doubt_keeps_its_id_and_lands_once(network: Network, connect: Connect, lot: Lot) -> None:
    lines, hasty = some(lot.ship(numbered(0, 2000), ALICE)), connect(timeout_ms=2000)
    log = network.payloads(lot.ns)
    network.freeze(*network.urls)
    for line in lines[:2]:
        told = hasty.write(lot.ns, line.data, ALICE, id=line.id)
        assert told["outcome"] == "unknown"
        # Rust takes a single write's ID from its bytes, and signs nothing while it has no node.
        assert told["id"] in ([line.id] if "+" in line.id else [line.id, None])
    network.thaw()
    for line in lines:
        assert fate(lot.client.write(lot.ns, line.data, ALICE, id=line.id)) == line.seq
    assert network.payloads(lot.ns) == log


def test_only_the_line_that_is_too_large_is_told_so(network: Network, lot: Lot) -> None:
    lot.client.call("set", lot.ns, settings={"max_payload": 99})
    *saved, large, behind = lot.ship([*numbered(0, 1500), b"x" * 100, b"behind"], ALICE)
    assert [line.seq for line in saved] == list(range(saved[0].seq, saved[0].seq + 1500))
    assert (large.seq, behind.seq) == (0, 0)
    assert fate(lot.client.write(lot.ns, large.data, ALICE, id=large.id)) == "not_yet: over_size"
    lot.client.call("set", lot.ns, settings={"max_payload": 100})
    assert fate(lot.client.write(lot.ns, large.data, ALICE, id=large.id)) == saved[-1].seq + 2
    assert network.payloads(lot.ns)[-1501:] == [*numbered(0, 1500), large.data]


def test_readers_get_single_entries(network: Network, lot: Lot) -> None:
    line = some(lot.ship(numbered(0, 2000)))[1]
    log = network.log(lot.ns)
    assert lot.client.read(lot.ns) == log
    assert not any("batch" in entry for entry in log)
    network.cli("ns", "set", lot.ns, "--public")
    with httpx.Client(trust_env=False) as http:
        page = http.get(f"{network.urls[0]}/v1/ns/{lot.ns}/entries?from={line.seq}&limit=1").json()
    assert [(entry["data"], entry.get("batch")) for entry in page["entries"]] == [(line.data.decode(), None)]


def test_only_the_bad_line_is_held_passed_over_or_lettered(network: Network, lot: Lot) -> None:
    good = numbered(0, 300)
    lines = lot.ship([*good, b"bad", *good, b"bad", *good])
    first, second = (line.seq for line in lines if line.data == b"bad")
    dead = lot.client.create("dead")

    def numbers(entries: list[str]) -> list[int]:
        return [int(entry.split(":")[1]) for entry in entries if entry.startswith(lot.ns)]

    taken = work(lot.client, lot.app, tries=1)
    assert (numbers(taken["entries"]), numbers(taken["held"])) == (list(range(1, first)), [first])
    assert lot.client.call("seek", lot.app, group="g", places=[f"{lot.ns}:{first}"]) == {}
    taken = work(lot.client, lot.app, tries=1, dead_letter=dead)
    assert numbers(taken["entries"]) == [seq for seq in range(first + 1, lines[-1].seq + 1) if seq != second]
    assert [(letter["seq"], letter.get("batch")) for letter in letters(network, dead)] == [(second, None)]


def test_a_sink_with_a_small_limit_gets_every_line(network: Network, lot: Lot) -> None:
    lines = lot.ship(numbered(0, 1000))
    got: list[bytes] = []

    class Sink(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if fits := len(body) <= 8000:
                got.extend(json.loads(line)["data"].encode() for line in body.splitlines())
            self.send_response(200 if fits else 413)
            self.end_headers()

        def log_message(self, *_: object) -> None:
            pass

    with HTTPServer(("127.0.0.1", 0), Sink) as sink:
        threading.Thread(target=sink.serve_forever, daemon=True).start()
        try:
            network.cli("pipe", lot.ns, "--group", "g", "--to", f"http://127.0.0.1:{sink.server_port}")
        finally:
            sink.shutdown()
    assert got[-len(lines) :] == [line.data for line in lines]
