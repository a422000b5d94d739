"""Limits on writers, and the soft close."""

import asyncio

import keelway
import pytest


def test_a_writer_over_a_limit_is_told_when_to_return(client: keelway.Client) -> None:
    guest = keelway.Key.generate()
    client.set("room", open=True, max_payload=8, writes_per_key=(1, 3600), bytes_per_key=(1000, 60))
    assert client.policy("room").settings["bytes_per_key"] == {"amount": 1000, "per_ms": 60_000}
    with pytest.raises(keelway.NotYet) as too_large:
        client.write("room", "over eight bytes", key=guest)
    client.write("room", "one", key=guest)
    with pytest.raises(keelway.NotYet) as too_soon:
        client.write("room", "two", key=guest)
    assert too_large.value.retry_after is None
    assert 0 < (too_soon.value.retry_after or 0) <= 3600


def test_a_bid_extends_the_close_and_the_watch_ends_with_it(client: keelway.Client) -> None:
    now = round(client.time("room"))
    client.set("room", close_at=now + 3600, extend=86_400, close_by=now + 7200)
    states = ((state.closes_at, state.closed) for state in client.closing("room"))
    assert next(states) == (now + 3600, False)
    client.write("room", "bid")
    assert next(states) == (now + 7200, False)
    client.close_namespace("room")
    assert [closed for _, closed in states] == [True]


def test_a_cancelled_wait_does_not_end_a_watch(client: keelway.Client) -> None:
    async def watch() -> list[bool | None]:
        states = aiter(client.closing("room"))
        await anext(states)
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(anext(states), 0.05)
        client.close_namespace("room")
        return [state.closed async for state in states]

    assert asyncio.run(watch()) == [True]
