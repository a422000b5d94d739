"""One wrong argument, a retry or a power cut must not publish, double or destroy anything."""

import os
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import keelway
import pytest
from conftest import Network
from keelway import Client, Key


def test_a_secret_key_is_never_taken_for_a_public_one(client: Client, tmp_path: Path) -> None:
    assert client.key
    ns = client.namespace("room")
    calls: list[Callable[[str], object]] = [
        partial(client.grant, ns),
        partial(client.revoke, ns),
        partial(client.key.invite, ns, expires=time.time() + 60),
    ]
    for number in range(50):
        Key.generate().save(path := tmp_path / str(number))
        for call in calls:
            with pytest.raises(ValueError, match="secret") as error:
                call(path.read_text())
            assert path.read_text()[:20] not in str(error.value)
    # An older secret may be a real public key too.
    unlucky = Key.generate().public
    with pytest.raises(ValueError, match="secret"):
        client.grant(ns, unlucky, key=Key.from_seed(bytes.fromhex(unlucky)))
    assert client.head(ns).size == 1


def test_every_change_can_be_named(client: Client) -> None:
    guest, crowd = Key.generate().public, {Key.generate().public for _ in range(16_385)}
    changes: list[Callable[..., keelway.Saved]] = [
        partial(client.grant, "room", crowd),
        partial(client.revoke, "room", guest),
        partial(client.set_public, "room"),
        partial(client.set_open, "room"),
        partial(client.close_at, "room", time.time() + 600),
        partial(client.trim, "room", 2),
        partial(client.close_namespace, "room"),
        partial(client.delete, "room"),
    ]
    for seq, change in enumerate(changes, 3):
        first, again = change(id=f"step {seq}"), change(id=f"step {seq}")
        assert (first.seq, again.seq, again.id) == (seq, seq, f"step {seq}")


def test_an_unnamed_change_is_retried_by_its_printed_id(client: Client) -> None:
    for count in (1, 16_385):
        keys = [Key.generate().public for _ in range(count)]
        saved = client.grant("room", keys)
        assert client.grant("room", keys, id=saved.id).seq == saved.seq == client.head("room").size


def test_values_that_are_plainly_wrong_are_refused(client: Client) -> None:
    with pytest.raises(ValueError, match="id is empty"):
        client.write("room", "bid", id="")
    with pytest.raises(ValueError, match="seconds since"):
        client.close_at("room", time.time() * 1000)
    with pytest.raises(keelway.Refused) as past:
        client.close_at("room", 3600)
    assert (past.value.reason, client.head("room").size) == ("closing_time_past", 1)


def test_the_roster_cannot_be_deleted(client: Client, network: Network) -> None:
    with pytest.raises(keelway.Refused):
        client.delete(network.id, key=Key.load(network.home / "dev/keys/steward.key"))


def test_saves_sync_the_file_and_then_its_folder(
    client: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    synced: list[int] = []
    monkeypatch.setattr(os, "fsync", lambda file: synced.append(os.fstat(file).st_ino))
    Key.generate().save(tmp_path / "key")
    client.read("room").save(tmp_path / "cursor")
    assert synced == [(tmp_path / name).stat().st_ino for name in ("key", "", "cursor", "")]


def test_a_cursor_replaces_only_a_cursor(client: Client, tmp_path: Path) -> None:
    key = Key.generate()
    key.save(tmp_path / "key")
    with pytest.raises(ValueError, match="not replaced"):
        client.read("room").save(tmp_path / "key")
    assert Key.load(tmp_path / "key").public == key.public


def test_no_flag_or_zero_is_taken_for_a_limit(client: Client) -> None:
    flags: list[Any] = [False, True]
    wrong: dict[str, list[Any]] = {
        "max_bytes": [*flags, 0, -1, 0.5, float("nan")],
        "max_age": [*flags, 0, -1, 0.0001, float("nan")],
        "max_payload": flags,
        "extend": flags,
        "writes_per_key": [False, (True, 60), (5, True)],
    }
    for name, values in wrong.items():
        for value in values:
            with pytest.raises((ValueError, TypeError, OverflowError)):
                client.set("room", **{name: value})
    for flag in flags:
        with pytest.raises(ValueError, match="not numbers"):
            client.revoke("room", Key.generate().public, grants_fall_after=flag)
        with pytest.raises(ValueError, match="not numbers"):
            client.write("room", "bid", expect_seq=flag)
    assert client.head("room").size == 1
