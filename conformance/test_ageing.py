"""Every kind of start through every consumer: on a log that ages steadily, and against a saved place."""

import json
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import UTC, datetime
from itertools import pairwise
from typing import Any

import httpx
import pytest

from rig import ALICE, Connect, Json, Network
from test_apps import LONG_LEASE_MS, batches, command, create_lots
from test_proxy import generated, running  # noqa: F401

# A word, or a time in milliseconds.
Start = str | int
# Gives entries' numbers from a start. One that follows must reach the second argument.
Consumer = Callable[[Start, int], list[int]]


@pytest.fixture
def dev_flags() -> list[str]:
    return ["--nodes", "3"]


def as_text(start: Start) -> str:
    if isinstance(start, str):
        return start
    return datetime.fromtimestamp(start / 1000, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def as_options(start: Start) -> Json:
    return {"start": start} if isinstance(start, str) else {"since": start}


def numbers(entries: list[Json]) -> list[int]:
    return [entry["seq"] for entry in entries]


def events(url: str, last: int, **headers: str) -> list[int]:
    seqs: list[int] = []
    headers |= {"Accept": "text/event-stream"}
    with httpx.stream("GET", url, headers=headers, timeout=60, trust_env=False) as stream:
        for line in stream.raise_for_status().iter_lines():
            seqs += [json.loads(line[6:])["seq"]] if line.startswith("data: ") else []
            if seqs and seqs[-1] >= last:
                break
    return seqs


@pytest.fixture
def lot(network: Network) -> Iterator[str]:
    """It is the only lot of `house`. Its floor rises with almost every round trip."""
    [lot] = create_lots(network, 1)
    network.cli("ns", "set", lot, "--public", "--max-age", "5s")
    write = command(network, "write", lot, "--lines")
    with subprocess.Popen(write, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0) as writer:

        def bid() -> None:
            with suppress(BrokenPipeError):
                while writer.stdin and writer.stdin.write(b"bid\n"):
                    time.sleep(0.001)

        bidder = threading.Thread(target=bid)
        bidder.start()
        try:
            while network.cli("read", lot)[0]["seq"] < 100:
                time.sleep(0.1)
            yield lot
        finally:
            writer.kill()
            bidder.join()


def check(network: Network, lot: str, consumers: dict[str, Consumer], *kinds: str) -> None:
    """Each consumer must begin where its start was at some moment of its call, and give all that follows."""
    for name, consumer in consumers.items():
        for kind in kinds or (
            "earliest",
            "long ago",
            "near the floor",
            "lately",
            "last",
            "last-data",
            "next",
        ):
            before = network.cli("read", lot)
            entry = {"near the floor": before[len(before) // 100], "lately": before[-len(before) // 10]}.get(
                kind
            )
            start: Start = entry["time"] if entry else 1000 if kind == "long ago" else kind
            size = before[-1]["seq"]
            got = consumer(start, size + 50)
            after = network.cli("read", lot)
            if kind in ("last", "last-data", "next"):
                least, most = size + (kind == "next"), after[-1]["seq"] + 1
            else:
                least = next(one["seq"] for one in before if not entry or one["time"] >= entry["time"])
                most = max(least, after[0]["seq"])
            assert all(seq + 1 == following for seq, following in pairwise(got)), (name, kind)
            if got or kind != "next":
                assert least <= got[0] <= most, (name, kind)
                assert got[-1] >= size, (name, kind)


def test_every_start_works_in_a_client(network: Network, lot: str, connect: Connect) -> None:
    client = connect()
    house = client.create("house")

    def read(start: Start, last: int, **options: Any) -> list[int]:
        entries = client.read(lot, **as_options(start), **options)
        assert isinstance(entries, list), entries
        return numbers(entries)

    def take(last: int) -> list[int]:
        seqs: list[int] = []
        while not seqs or seqs[-1] < last:
            taken = batches(client, 1)
            assert not taken["failed"]
            if not taken["entries"]:
                break
            seqs += [int(place[65:]) for place in taken["entries"]]
        return seqs

    def read_app(start: Start, last: int, follow: bool) -> list[int]:
        client.call("read_app", house, follow=follow, **as_options(start))
        return take(last if follow else 2**53)

    def join(start: Start, last: int) -> list[int]:
        client.call("join", house, group=start, start=start, follow=True, lease_ms=LONG_LEASE_MS)
        return take(last)

    consumers: dict[str, Consumer] = {
        "read": read,
        "follow": lambda start, last: read(start, last, follow=True, to=last + 500),
        "app": lambda start, last: read_app(start, last, follow=False),
        "followed app": lambda start, last: read_app(start, last, follow=True),
    }
    check(network, lot, consumers)
    check(network, lot, {"group": join}, "earliest", "next")


def test_every_start_works_in_the_commands(network: Network, lot: str) -> None:
    def run(*args: str) -> Consumer:
        return lambda start, _: numbers(network.cli(*args, "--from", as_text(start)))

    def archive(start: Start, last: int) -> list[int]:
        parts = network.cli("archive", lot, "--to", str(network.home / "vault"))
        return [seq for part in parts for seq in range(part["first_seq"], part["last_seq"] + 1)]

    def export(start: Start, last: int) -> list[int]:
        [saved] = network.cli("export", lot, "--out", str(network.home / "export"))
        return list(range(saved["first_seq"], saved["last_seq"] + 1))

    commands = {
        "read": run("read", lot),
        "follow": lambda start, last: run("read", lot, "--follow", "--to", str(last + 500))(start, last),
        "read --app": run("read", "--app", "house"),
        "pipe": run("pipe", lot, "--exec", "cat"),
        "pipe --app": run("pipe", "--app", "house", "--exec", "cat"),
    }
    check(network, lot, commands)
    group = run("pipe", "--app", "house", "--group", "g", "--exec", "cat")
    check(network, lot, {"group": group, "archive": archive, "export": export}, "earliest")


def test_every_start_works_over_http(network: Network, lot: str) -> None:
    node = network.urls[0]
    with running(network) as proxy, httpx.Client(base_url=node, trust_env=False, timeout=60) as plain:

        def answer(http: httpx.Client, path: str, start: Start) -> httpx.Response:
            return http.get(f"{path}from={as_text(start)}").raise_for_status()

        def lines(path: str) -> Consumer:
            return lambda start, _: [
                json.loads(line)["seq"] for line in answer(proxy.http, path, start).iter_lines()
            ]

        def stream(path: str) -> Consumer:
            return lambda start, last: events(f"{node}{path}from={as_text(start)}", last)

        consumers: dict[str, Consumer] = {
            "range": lambda start, _: numbers(
                answer(plain, f"/v1/ns/{lot}/entries?limit=10000&", start).json()["entries"]
            ),
            "stream": stream(f"/v1/ns/{lot}/entries?"),
            "events": stream(f"/v1/events?ns={lot}&"),
            "proxy": lines(f"/v1/ns/{lot}/entries?"),
            "proxy's app": lines("/v1/apps/house/entries?"),
        }
        check(network, lot, consumers)


def starts_after(network: Network, lot: str) -> list[Start]:
    """Writes entries 3 to 5, and returns starts that would pass over some of them."""
    for _ in range(3):
        network.cli("write", lot, "bid")
    return ["last", "last-data", "next", network.log(lot)[-1]["time"] + 1]


def test_a_saved_place_beats_every_start_in_a_client(network: Network, connect: Connect) -> None:
    client, [lot] = connect(), create_lots(network, 1)
    house = client.create("house")
    client.write(lot, b"seen")
    client.call("open", lot)
    cursor = client.take(lot)["cursor"]
    client.call("read_app", house)
    cursors = "\n".join(batches(client)["cursors"])
    for start in starts_after(network, lot):
        assert client.read(lot, resume=cursor, **as_options(start)) == network.log(lot)[2:], start
        client.call("read_app", house, resume=cursors, **as_options(start))
        assert batches(client)["entries"] == [f"{lot}:{seq}" for seq in (3, 4, 5)], start


def test_a_saved_place_beats_every_start_in_the_commands_and_over_http(network: Network) -> None:
    [lot], file, vault = create_lots(network, 1), network.home / "cursor", str(network.home / "vault")
    network.cli("ns", "set", lot, "--public")
    network.cli("archive", lot, "--to", vault)
    saved = {}
    for source in ("--app", "house"), (lot, "--archive", vault), (lot,):
        file.unlink(missing_ok=True)
        network.cli("pipe", *source, "--cursor", str(file), "--exec", "cat")
        saved[source] = file.read_text()
    with running(network) as proxy:
        for start in map(as_text, starts_after(network, lot)):
            for source, text in saved.items():
                file.write_text(text)
                got = network.cli("pipe", *source, "--cursor", str(file), "--from", start, "--exec", "cat")
                assert numbers(got) == [3, 4, 5], (source, start)
            for path in f"/v1/ns/{lot}/entries?", f"/v1/events?ns={lot}&":
                assert events(f"{network.urls[0]}{path}from={start}", 5, **{"Last-Event-ID": "2"}) == [
                    3,
                    4,
                    5,
                ]
            page = proxy.http.get(f"/v1/ns/{lot}/page", params={"from": start, "cursor": saved[lot,].strip()})
            assert numbers(page.json()["entries"]) == [3, 4, 5]


def test_a_followed_app_waits_for_its_time(network: Network, connect: Connect) -> None:
    client, [lot] = connect(), create_lots(network, 1)
    since = round(time.time() * 1000) + 2000
    client.call("read_app", client.create("house"), since=since, follow=True)
    while not (later := [entry for entry in network.log(lot) if entry["time"] >= since]):
        client.write(lot, b"bid")
    assert batches(client, 1)["entries"][0] == f"{lot}:{later[0]['seq']}"


def test_a_lot_that_is_private_at_first_still_starts_at_the_first_reads_time(
    network: Network, connect: Connect
) -> None:
    client, [lot] = connect(), create_lots(network, 1)
    house = client.create("house")
    client.call("grant", house, keys=[ALICE.public], roles=["reader"])
    client.write(lot, b"older")
    since = network.log(lot)[-1]["time"] + 1
    cursor = client.call("read_app", house, ALICE, since=since)["cursor"]
    assert batches(client)["failed"] == [lot]
    client.call("grant", lot, keys=[ALICE.public], roles=["reader"])
    client.call("read_app", house, ALICE, resume=cursor)
    assert batches(client)["entries"] == [f"{lot}:3"]


def test_a_saved_place_keeps_a_time_that_has_not_come(
    network: Network, connect: Connect, any_client: Connect
) -> None:
    first, second, [lot] = connect(), any_client(language="typescript"), create_lots(network, 1)
    house, since = first.create("house"), round(time.time() * 1000) + 3000
    first.call("open", lot, since=since)
    cursor = first.take(lot)["cursor"]
    first.call("read_app", house, since=since)
    cursors = "\n".join(batches(first)["cursors"])
    while not (later := [entry for entry in network.log(lot) if entry["time"] >= since]):
        first.write(lot, b"bid")
    for client in first, second:
        client.call("open", lot, resume=cursor, to=1)
        again = client.take(lot)["cursor"]
        assert [client.read(lot, resume=place, since=since + 10**6) for place in (cursor, again)] == [
            later
        ] * 2
        client.call("read_app", house, resume=cursors, since=since + 10**6)
        assert batches(client)["entries"] == [f"{lot}:{entry['seq']}" for entry in later]


def test_a_place_that_waits_for_a_time_outlasts_trims_of_older_entries_alone(
    network: Network, connect: Connect
) -> None:
    client, [lot] = connect(), create_lots(network, 1)

    def run(**start: Any) -> str:
        client.call("open", lot, **start)
        return str(client.take(lot)["cursor"])

    def write_and_trim(count: int) -> int:
        for _ in range(count):
            client.write(lot, b"bid")
        last = network.cli("read", lot)[-1]["seq"]
        network.cli("ns", "trim", lot, "--below", str(last))
        return int(last)

    far = run(since=round(time.time() * 1000) + 10**7)
    last = write_and_trim(3)
    place, _, _ = run(resume=far).rpartition(":from-")
    assert place == f"{lot}:{last + 1}"

    # The time has come, and the floor has passed the place. Only an older kept entry shows that none is lost.
    write_and_trim(3)
    kept = network.cli("read", lot)
    while not (later := [one for one in network.cli("read", lot) if one["time"] > kept[0]["time"]]):
        client.write(lot, b"bid")
    got = client.read(lot, resume=f"{place}:from-{later[0]['time']:016x}")
    assert isinstance(got, list), got
    assert numbers(got) == numbers(later)
    assert client.read(lot, resume=f"{place}:from-{kept[0]['time']:016x}") == "trimmed"


def test_an_event_stream_names_no_place_before_its_time(network: Network) -> None:
    [lot] = create_lots(network, 1)
    network.cli("ns", "set", lot, "--public")
    url, accept = (
        f"{network.urls[0]}/v1/ns/{lot}/entries?from=2999-01-01T00:00:00Z",
        {"Accept": "text/event-stream"},
    )
    with httpx.stream("GET", url, headers=accept, timeout=60, trust_env=False) as stream:
        assert not next(stream.raise_for_status().iter_lines()).startswith("id:")
