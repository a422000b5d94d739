"""Only the loop that took a worker's batch commits it."""

import asyncio
from collections.abc import Callable

import pytest
from keelway import Batch, Batches, Client


def by_for(worker: Batches) -> Batch | None:
    for batch in worker:
        return batch
    return None


def by_async_for(worker: Batches) -> Batch | None:
    async def first() -> Batch | None:
        async for batch in worker:
            return batch
        return None

    return asyncio.run(first())


def by_next(worker: Batches) -> Batch | None:
    return next(worker, None)


def numbers(batch: Batch | None) -> list[int]:
    return [entry.seq for entry in batch.entries] if batch else []


@pytest.mark.parametrize("other", [by_for, by_async_for, by_next])
def test_the_batch_at_which_a_loop_is_left_comes_again(
    client: Client, other: Callable[[Batches], Batch | None]
) -> None:
    with client.join("books", ns=client.create("room")) as worker:
        assert [numbers(take(worker)) for take in (other, by_for, other)] == [[1]] * 3
        assert [numbers(batch) for batch in worker] == [[1]]
    assert client.lag("books", ns="room").total == 0


def test_a_second_loop_goes_on_from_the_callers_own_places(client: Client) -> None:
    kept: dict[str, str] = {}
    with client.join("books", ns=client.create("room"), places=lambda _: kept.values()) as worker:
        assert numbers(by_for(worker)) == [1]
        stored = by_for(worker)
        assert stored
        assert numbers(stored) == [1]
        kept.update(stored.cursors)
        assert list(worker) == []


def test_a_follow_gives_that_batch_before_later_ones(client: Client) -> None:
    with client.join("books", ns=client.create("room"), follow=True) as worker:
        assert numbers(by_for(worker)) == [1]
        client.write("room", "later")
        assert numbers(by_for(worker))[0] == 1
