"""Readers of many namespaces."""

import pickle
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

import keelway
import pytest
from conftest import Network
from keelway import Client, ReadError


def test_one_bad_namespace_is_named_and_the_others_go_on(client: Client) -> None:
    gone, absent = client.create("gone"), client.namespace("absent")
    client.delete(gone)
    client.write("room", "bid")
    errors: list[ReadError] = []
    reader = client.read(["gone", "absent", "room"], resume=f"{gone}:1", on_error=errors.append)
    assert [entry.seq for entry in reader] == [1, 2]
    assert {error.ns: type(error) for error in errors} == {gone: keelway.Deleted, absent: keelway.NotFound}
    assert f"{gone}:1" in reader.cursor

    reader = client.read(["absent", "room"])
    with pytest.raises(keelway.NotFound, match='"absent"') as raised:
        next(reader)
    assert pickle.loads(pickle.dumps(raised.value)).ns == absent
    assert len(list(reader)) == 2


def test_a_merge_finishes_one_page_before_it_takes_the_next(client: Client) -> None:
    ids = [client.create(name) for name in "abc"]
    for ns in ids:
        with client.writer(ns) as writer:
            for _ in range(5):
                writer.write("bid")
    order = [entry.ns for entry in client.read(ids, 2)]
    assert order == [ns for ns in order[::5] for _ in range(5)]


def test_a_saved_cursor_is_parsed_once_until_it_changes(
    client: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    ids, saved, parsed = [client.create(name) for name in "abc"], tmp_path / "cursor", list[bytes]()

    def parse(text: bytes, origin: str) -> keelway._native.Places:
        parsed.append(text)
        return keelway._native.Places(text, origin)

    monkeypatch.setattr("keelway._client.Places", parse)
    for taken in (2, 1):
        reader = keelway.merge(*(client.read(ns, resume=saved) for ns in ids))
        assert len(list(islice(reader, taken))) == taken
        reader.save(saved)
    assert [entry for ns in ids for entry in client.read(ns, resume=saved)] == []
    assert len(parsed) == 2


@pytest.mark.parametrize("follow", [False, True])
def test_a_cursor_past_the_end_is_an_error(follow: bool, client: Client) -> None:
    with pytest.raises(keelway.ProofFailed, match="ends at entry 1"):
        client.read("room", follow=follow, resume=f"{client.namespace('room')}:102")


def test_the_earliest_start_passes_over_trimmed_entries(client: Client) -> None:
    client.write("room", "old")
    client.trim("room", 3)
    assert [entry.kind for entry in client.read("room", "earliest")] == ["trim"]


def test_a_namespace_that_is_named_twice_is_read_once(client: Client) -> None:
    ns = client.namespace("room")
    reader = client.read(["room", "room", ns, ns.upper()])
    assert [entry.seq for entry in reader] == [1]
    assert len(reader.cursor.splitlines()) == 1
    with pytest.raises(ValueError, match="two of the readers"):
        keelway.merge(client.read("room"), client.read(ns))


def test_a_long_list_waits_out_one_time_out(client: Client, network: Network) -> None:
    errors: list[keelway.ReadError] = []
    with keelway.connect(network.urls, network.id, key=client.key, timeout=2) as hasty, network.frozen():
        began = time.monotonic()
        assert not list(hasty.read([f"lot {n}" for n in range(5000)], on_error=errors.append))
    assert (len(errors), time.monotonic() - began < 20) == (5000, True)


def test_a_cursor_that_is_saved_from_a_shorter_list_keeps_the_other_places(
    client: Client, tmp_path: Path
) -> None:
    lots, saved = [client.create(name) for name in "ab"], tmp_path / "cursor"

    def book(some: list[str]) -> list[tuple[str, int]]:
        reader = client.read(some, resume=saved)
        booked = [(entry.ns, entry.seq) for entry in reader]
        reader.save(saved)
        return booked

    assert len(book(lots)) == 2
    for lot in lots:
        client.write(lot, "bid")
    assert book(lots[1:]) == [(lots[1], 2)]
    assert book(lots) == [(lots[0], 2)]


def test_readers_that_save_to_one_file_at_once_keep_each_others_places(
    client: Client, tmp_path: Path
) -> None:
    readers = [client.read(client.create(f"at once {number}")) for number in range(8)]
    with ThreadPoolExecutor(len(readers)) as pool:
        for saved in (tmp_path / str(number) for number in range(5)):
            for saving in [pool.submit(reader.save, saved) for reader in readers]:
                saving.result()
            assert sorted(saved.read_text().split()) == sorted(reader.cursor for reader in readers)


def test_the_empty_file_of_a_first_save_that_was_killed_is_no_cursor(client: Client, tmp_path: Path) -> None:
    lot, saved = client.create("killed"), tmp_path / "cursor"
    saved.touch()
    assert [entry.seq for entry in client.read(lot, resume=saved)] == [1]


def test_an_app_that_is_read_from_last_begins_with_its_entries(client: Client) -> None:
    client.write(client.create("house"), f'{{"ns": "{client.create("room")}"}}')
    assert [len(batch.entries) for batch in client.read_app("house", start="last")] == [1]


def test_a_listing_that_no_owner_signed_is_reported_as_foreign(client: Client) -> None:
    seller, errors = keelway.Key.generate(), list[keelway.ReadError]()
    house, vault = client.create("market"), client.create("vault")
    client.grant(house, seller.public)
    client.write(house, f'{{"ns": "{vault}"}}', key=seller)
    assert not [one for batch in client.read_app(house, on_error=errors.append) for one in batch.entries]
    assert [(type(error), error.ns) for error in errors] == [(keelway.Foreign, vault)]


def test_a_worker_that_is_closed_while_it_loads_its_places_just_ends(client: keelway.Client) -> None:
    def places(_: keelway.Claim) -> list[str]:
        worker.close()
        return []

    worker = client.join("g", app=client.create("closed house"), follow=True, places=places)
    assert list(worker) == []


def test_a_reader_adds_and_drops_namespaces_while_its_loop_waits(client: Client) -> None:
    left, kept = client.create("left"), client.create("kept")
    with ThreadPoolExecutor() as threads, client.read("room", "next", follow=True) as reader:
        reader.drop("room")
        waiting = threads.submit(next, reader)
        reader.add(client.read("left", "next", follow=True))
        client.write("room", "unwanted")
        client.write("left", "one")
        assert waiting.result().data == b"one"
        with pytest.raises(ValueError, match="drop it first"):
            reader.add(client.read("left"))

        client.write("left", "unwanted")
        client.write("kept", "earlier")
        reader.drop(left)
        reader.add(client.read("kept", "last-data", follow=True))
        assert (next(reader).data, reader.cursor[:66]) == (b"earlier", f"{kept}:2")
        rest = threads.submit(list, reader)
    assert rest.result() == []


def test_a_namespace_that_is_read_by_its_id_is_dropped_by_its_name(client: Client) -> None:
    left, added, kept = (client.create(f"named {number}") for number in range(3))
    with keelway.merge(client.read([left, kept], "next", follow=True)) as reader:
        reader.add(client.read(added, "next", follow=True))
        for name in "named 0", "named 1", "never read":
            reader.drop(name)
        assert [line[:64] for line in reader.cursor.split()] == [kept]
        for ns in left, added, kept:
            client.write(ns, "bid")
        assert next(reader).ns == kept
