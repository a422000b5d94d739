"""Policies, exports and offline checks, and a worker under asyncio."""

import asyncio
from contextlib import suppress
from pathlib import Path

import keelway
import pytest


def test_a_policy_says_who_could_write_when(client: keelway.Client) -> None:
    alice, heir = keelway.Key.generate(), keelway.Key.generate()
    client.grant("room", alice.public, ["writer", "reader"])
    client.set("room", max_age=3600)
    assert client.policy("room").roles(alice.printed) == ["reader", "writer"]
    client.revoke("room", alice.public)
    client.rotate("room", heir.public)
    policy = client.policy("room", key=heir)
    assert [entry.kind for entry in policy.entries] == [
        "create",
        "grant_roles",
        "set",
        "revoke",
        "set_owners",
    ]
    assert (policy.settings["owners"], policy.settings["max_age_ms"]) == ([heir.public], 3_600_000)
    assert [policy.may_write(alice.public, at) for at in (2, 3, 4, 5, None)] == [
        False,
        True,
        True,
        False,
        False,
    ]
    assert sorted(name for name, _ in client.locate("room")) == ["node1", "node2", "node3"]
    with pytest.raises(keelway.NotFound):
        client.policy("absent")


def test_an_export_is_checked_offline(client: keelway.Client, tmp_path: Path) -> None:
    for number in range(5):
        client.write("room", f"bid {number}")
    whole, part = tmp_path / "whole", tmp_path / "part"
    assert (client.export("room", whole), client.export("room", part, 3, 4)) == ((1, 6), (3, 4))
    with pytest.raises(FileExistsError):
        client.export("room", part)
    with pytest.raises(ValueError, match="ends at 6"):
        client.export("room", tmp_path / "none", 7)
    assert sorted(tmp_path.iterdir()) == [part, whole]
    assert [keelway.verify(file, client.network)["last_seq"] for file in (whole, part)] == [6, 4]
    part.write_bytes(part.read_bytes().replace(b"bid 2", b"bid 9"))
    with pytest.raises(keelway.ProofFailed, match="entry 4"):
        keelway.verify(part, client.network)


def test_a_workers_wait_can_be_cancelled_and_its_places_awaited(client: keelway.Client) -> None:
    async def places(_: keelway.Claim) -> list[str]:
        await asyncio.sleep(0)
        return [f"{client.namespace('room')}:1"]

    async def work() -> list[int]:
        seqs: list[int] = []
        async with (
            keelway.AsyncClient(client.url or "", client.network, key=client.key) as other,
            await other.join("g", ns="room", follow=True, lease=600, places=places) as worker,
        ):
            writes = asyncio.gather(*(other.write("room", "bid") for _ in range(20)))
            for wait_ms in range(1, 1000):
                with suppress(asyncio.TimeoutError):
                    batch = await asyncio.wait_for(anext(worker), wait_ms / 1000)
                    seqs += [entry.seq for entry in batch.entries]
                if len(seqs) >= 20:
                    break
            await writes
        return seqs

    assert asyncio.run(work()) == list(range(2, 22))
